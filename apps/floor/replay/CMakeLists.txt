find_library(CSV_LIBRARY csv REQUIRED)

add_library(floor_replay STATIC replayer.cc replay.cc table.cc text.cc trace.cc)
target_link_libraries(floor_replay
  PUBLIC floor_run
  PRIVATE absl::flat_hash_map absl::strings ${CSV_LIBRARY})

add_library(floor_replay STATIC replayer.cc replay.cc trace.cc)
target_link_libraries(floor_replay
  PUBLIC floor_run
  PRIVATE absl::flat_hash_map absl::inlined_vector absl::strings)

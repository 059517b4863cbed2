add_library(farlist_inspect STATIC
  audit.cc
  copy_reader.cc
  memory_image.cc
  observer.cc
  sound_runs.cc
  survivors.cc)
target_link_libraries(farlist_inspect
  PUBLIC farlist_client farlist_membership absl::flat_hash_map absl::flat_hash_set
  PRIVATE absl::cleanup absl::strings)

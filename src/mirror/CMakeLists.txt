add_library(farlist_mirror STATIC
  estate.cc homes.cc memory.cc messenger.cc regions.cc repair.cc roll_call.cc scheduler.cc)
target_link_libraries(farlist_mirror PUBLIC
  farlist_base absl::flat_hash_set absl::function_ref absl::inlined_vector)

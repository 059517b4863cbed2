add_library(floor_workers STATIC
  blotter.cc checker.cc desk.cc gateway.cc heap.cc seating.cc shared_memory.cc stage.cc walker.cc)
target_link_libraries(floor_workers
  PUBLIC floor_report farlist_client
  PRIVATE absl::flat_hash_map absl::inlined_vector Boost::headers)

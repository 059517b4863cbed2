add_library(floor_check STATIC check_history.cc check_ledger.cc crew.cc presence.cc sample.cc)
target_link_libraries(floor_check
  PUBLIC floor_workload
  PRIVATE absl::btree absl::flat_hash_map absl::flat_hash_set Boost::headers)

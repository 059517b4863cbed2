add_library(farlist_mending STATIC batches.cc chain.cc mending.cc plan.cc)
target_link_libraries(farlist_mending PUBLIC farlist_cluster PRIVATE absl::flat_hash_map)

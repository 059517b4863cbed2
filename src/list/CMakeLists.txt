add_library(farlist_list STATIC catalogue.cc chains.cc search.cc sweep.cc walker.cc)
target_link_libraries(farlist_list PUBLIC farlist_slots absl::flat_hash_map)

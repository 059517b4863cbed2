add_library(farlist_list STATIC
  catalogue.cc chains.cc chains_burial.cc chains_calls.cc chains_shortcuts.cc hints.cc page.cc recent.cc search.cc
  sweep.cc tree.cc tree_cache.cc tree_merge.cc tree_put.cc tree_split.cc walker.cc)
target_link_libraries(farlist_list PUBLIC farlist_slots absl::flat_hash_map)

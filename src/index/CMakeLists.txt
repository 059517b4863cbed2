add_library(farlist_index STATIC
  board.cc hint_queue.cc index.cc ladders.cc leaf_scan.cc leaves.cc page.cc sightings.cc survey.cc tree.cc
  tree_adopt.cc tree_cache.cc tree_merge.cc tree_put.cc tree_shrink.cc tree_split.cc)
target_link_libraries(farlist_index PUBLIC farlist_slots absl::btree absl::node_hash_map)

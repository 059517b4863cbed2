add_library(farlist_slots STATIC allocator.cc block_scan.cc eras.cc)
target_link_libraries(farlist_slots PUBLIC farlist_mirror)

add_library(farlist_slots STATIC census.cc eras.cc pool.cc)
target_link_libraries(farlist_slots PUBLIC farlist_mirror)

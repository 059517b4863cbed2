add_library(farlist_placement STATIC capacity.cc planner.cc)
target_link_libraries(farlist_placement PUBLIC farlist_base)

add_library(farlist_runtime STATIC scheduler.cc)
target_link_libraries(farlist_runtime PUBLIC farlist_base)

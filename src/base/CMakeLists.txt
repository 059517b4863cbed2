add_library(farlist_base INTERFACE)
target_include_directories(farlist_base INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_link_libraries(farlist_base INTERFACE fmt::fmt tl::expected Threads::Threads)

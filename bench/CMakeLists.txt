find_package(benchmark REQUIRED)

add_executable(fabric_bench fabric_bench.cc)
target_link_libraries(fabric_bench PRIVATE fabric_rig benchmark::benchmark)

add_executable(fabric_crowd fabric_crowd.cc)
target_link_libraries(fabric_crowd PRIVATE fabric_rig)

add_executable(directory_bench directory_bench.cc)
target_link_libraries(directory_bench PRIVATE farlist_directory benchmark::benchmark)

option(FARLIST_RIVALS "Build what `./run bench` compares farlist with, which needs hiredis")
if(FARLIST_RIVALS)
  add_subdirectory(rivals)
endif()

add_executable(reclamation reclamation.cc)
target_link_libraries(reclamation PRIVATE sim)

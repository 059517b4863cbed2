# farlist_test(NAME SOURCES a.cc ... LIBRARIES x ...) adds one GoogleTest program.
function(farlist_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name})
endfunction()

add_subdirectory(fabric)
add_subdirectory(directory)
add_subdirectory(cluster)
add_subdirectory(sim)
add_subdirectory(floor)
add_subdirectory(library)

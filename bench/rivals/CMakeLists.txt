find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)

add_library(rival_main STATIC rival_main.cc)
target_compile_options(rival_main PRIVATE -O1)
target_link_libraries(rival_main PUBLIC floor_run PRIVATE CLI11::CLI11)

add_executable(locked_floor locked_floor.cc)
target_link_libraries(locked_floor PRIVATE rival_main)

add_executable(redis_floor redis_checker.cc redis_floor.cc redis_gateway.cc redis_link.cc shards.cc)
target_link_libraries(redis_floor PRIVATE rival_main PkgConfig::hiredis)

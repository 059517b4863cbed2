find_package(Boost REQUIRED)
find_package(LibLZMA REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

# Each folder uses only those before it.
add_subdirectory(workload)
add_subdirectory(check)
add_subdirectory(report)
add_subdirectory(workers)
add_subdirectory(run)
add_subdirectory(replay)

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(witness_sim STATIC
  ../timeline.cc
  cluster.cc demands.cc etcd.cc judge.cc network.cc node.cc process.cc saboteur.cc schedule.cc
  stage.cc)
target_include_directories(witness_sim PUBLIC ../..)
target_link_libraries(witness_sim PUBLIC farlist_membership nlohmann_json::nlohmann_json
  PRIVATE absl::strings)

add_executable(farlist_witness_sim main.cc)
target_link_libraries(farlist_witness_sim PRIVATE witness_sim CLI11::CLI11)

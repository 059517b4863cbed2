find_package(Boost REQUIRED)
find_package(LibLZMA REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

# What needs no cluster: workloads, their order flow, and the check of a history.
add_library(farlist_flow STATIC
  check_history.cc
  check_ledger.cc
  lifetime.cc
  market.cc
  order_flow.cc
  workload.cc)
target_link_libraries(farlist_flow
  PUBLIC farlist_base fmt::fmt
  PRIVATE absl::btree absl::flat_hash_map absl::flat_hash_set Boost::headers
          tomlplusplus::tomlplusplus)

find_file(CHART_JS_FILE chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
file(READ ${CHART_JS_FILE} CHART_JS)
file(READ page.html PAGE)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.html)
configure_file(page.cc.in page.cc @ONLY)

add_library(farlist_floor STATIC
  blotter.cc
  checker.cc
  collect.cc
  crew.cc
  desk.cc
  fault_targets.cc
  findings.cc
  floor.cc
  gateway.cc
  heap.cc
  injector.cc
  ${CMAKE_CURRENT_BINARY_DIR}/page.cc
  part_file.cc
  player.cc
  rendezvous.cc
  replay.cc
  report.cc
  seating.cc
  shared_memory.cc
  stage.cc
  steward.cc
  summary.cc
  tally.cc
  trace.cc
  venue.cc
  walker.cc)
target_link_libraries(farlist_floor
  PUBLIC farlist_flow farlist_client farlist_cluster nlohmann_json::nlohmann_json
  PRIVATE absl::flat_hash_map absl::inlined_vector absl::strings Boost::headers LibLZMA::LibLZMA)

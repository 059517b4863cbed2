find_file(CHART_JS_FILE chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
file(READ ${CHART_JS_FILE} CHART_JS)
file(READ page.html PAGE)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.html)
configure_file(page.cc.in page.cc @ONLY)

add_library(floor_report STATIC
  results.cc ${CMAKE_CURRENT_BINARY_DIR}/page.cc part_file.cc report.cc summary.cc counters.cc)
target_link_libraries(floor_report
  PUBLIC floor_check farlist_client nlohmann_json::nlohmann_json
  PRIVATE absl::flat_hash_map absl::strings Boost::headers LibLZMA::LibLZMA)

add_library(floor_workload STATIC market.cc order_flow.cc workload.cc)
target_include_directories(floor_workload PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(floor_workload PUBLIC farlist_base PRIVATE tomlplusplus::tomlplusplus)

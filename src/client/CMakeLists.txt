# All of a client but its way to a real cluster, which the simulator replaces.
add_library(farlist_engine STATIC async_client.cc engine.cc errors.cc upkeep.cc)
target_link_libraries(farlist_engine PUBLIC farlist_list)

add_library(farlist_client STATIC connect.cc)
target_link_libraries(farlist_client PUBLIC farlist_engine farlist_directory farlist_fabric)

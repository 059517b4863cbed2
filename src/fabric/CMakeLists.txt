# All that a node serves with. It links no list code.
add_library(farlist_server STATIC mapping.cc memory.cc)
target_link_libraries(farlist_server PUBLIC farlist_base)

# The clients' side.
add_library(farlist_fabric INTERFACE)
target_link_libraries(farlist_fabric INTERFACE farlist_server)

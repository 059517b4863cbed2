# A project of its own, which builds against an installed farlist as yours would:
#
#   ./run install ~/.local
#   cmake -S examples -B build/examples -DCMAKE_PREFIX_PATH=~/.local && cmake --build build/examples
cmake_minimum_required(VERSION 3.25)
project(farlist_examples LANGUAGES CXX)

find_package(farlist 0.3 REQUIRED)

add_executable(gateway gateway.cc)
target_link_libraries(gateway PRIVATE farlist::farlist)

add_executable(risk_checker risk_checker.cc)
target_link_libraries(risk_checker PRIVATE farlist::farlist)

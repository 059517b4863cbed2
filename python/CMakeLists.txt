# Assembles the package in this folder of the build tree, for PYTHONPATH or `pip install`.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python to build the package for")
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

pybind11_add_module(farlist_python NO_EXTRAS native.cc)
target_link_libraries(farlist_python PRIVATE farlist_client)
target_link_options(farlist_python PRIVATE LINKER:--exclude-libs=ALL)
set_target_properties(farlist_python PROPERTIES
  OUTPUT_NAME _native
  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/farlist)

configure_file(../pyproject.toml pyproject.toml COPYONLY)
configure_file(setup.py.in setup.py @ONLY)
foreach(file __init__.py _calls.py _cancels.py _lists.py _log.py _native.pyi _values.py aio.py client.py
    errors.py py.typed steps.py)
  configure_file(farlist/${file} farlist/${file} COPYONLY)
endforeach()

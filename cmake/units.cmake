# Groups the sources of each target into units. With CMAKE_UNITY_BUILD, which `./run` turns on, a unit is
# compiled as one file, so that its headers are parsed and their templates compiled only once.
#
# The files of a unit share their unnamed namespace, so two that declare the same name go into different
# units. If a unit still does not compile, the error names both places: rename one, or put a comment
# "Compiled alone" in its file. journal/ci-time.md has the figures.

# The headers of a unit cost as much as a dozen of the product's files. Those of tests cost several times more.
set(MOST_FILES_IN_A_UNIT 40)
set(MOST_TESTS_IN_A_UNIT 13)

# Sets OUT to what TEXT declares outside classes and functions, which clang-format puts in the first column.
function(declared_names text out)
  string(REGEX MATCHALL "\n[A-Za-z][^][\n(={;]*" heads "${text}")
  list(FILTER heads EXCLUDE REGEX "^\n(namespace|template|static_assert|using .*::|[A-Z_]+$)")
  list(TRANSFORM heads REPLACE "( final.*| : .*| +)$" "")
  list(TRANSFORM heads REPLACE ".*[\n *&]" "")
  set(${out} ${heads} PARENT_SCOPE)
endfunction()

# Puts each source into the first unit that has room for it, and none of its names.
function(group_into_units target)
  get_target_property(target_folder ${target} SOURCE_DIR)
  get_target_property(sources ${target} SOURCES)
  get_target_property(renamed ${target} UNITY_BUILD_UNIQUE_ID)
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  set(units "")
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${target_folder})
    file(READ ${source} text)
    if(text MATCHES "// Compiled alone")
      continue()
    endif()
    if(renamed)  # A macro makes this name differ in each file, and with it the functions that take the type.
      string(REGEX REPLACE "\n[^\n]*${renamed}" "\n" text "${text}")
    endif()
    declared_names("${text}" names)
    set(folder own)
    cmake_path(IS_PREFIX target_folder ${source} is_own)
    if(NOT is_own)  # As in the narrow simulator, which has the sources of many layers.
      cmake_path(GET source PARENT_PATH folder)
      cmake_path(GET folder FILENAME folder)
    endif()
    set(most ${MOST_FILES_IN_A_UNIT})
    if(source MATCHES "_test\\.cc$")
      set(most ${MOST_TESTS_IN_A_UNIT})
    endif()
    foreach(number RANGE 999)
      set(unit ${folder}_${number})
      set(others ${names_of_${unit}})
      list(REMOVE_ITEM others "" ${names})
      list(LENGTH files_of_${unit} size)
      if(size LESS most AND "${others}" STREQUAL "${names_of_${unit}}")
        break()
      endif()
    endforeach()
    list(APPEND names_of_${unit} ${names})
    list(APPEND files_of_${unit} ${source})
    list(APPEND units ${unit})
    set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${unit})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  # g++ takes a source that is included for a header, where a type of an unnamed namespace would be a mistake.
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)

  # For tests/sim/safeguards.py: the sources of a unit on each line.
  list(REMOVE_DUPLICATES units)
  foreach(unit IN LISTS units)
    file(APPEND ${PROJECT_BINARY_DIR}/units.txt "${files_of_${unit}}\n")
  endforeach()
endfunction()

function(group_targets_under folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(type ${target} TYPE)
    if(NOT type MATCHES "UTILITY|INTERFACE_LIBRARY")
      group_into_units(${target})
    endif()
  endforeach()
  get_directory_property(children DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(child IN LISTS children)
    group_targets_under(${child})
  endforeach()
endfunction()

# Inlined, its `operator new` would change what it counts.
if(TARGET cost_meter)
  set_target_properties(cost_meter PROPERTIES UNITY_BUILD OFF)
endif()

# Each command has a struct of this name.
set_target_properties(farlist_commands PROPERTIES UNITY_BUILD_UNIQUE_ID Arguments)

file(WRITE ${PROJECT_BINARY_DIR}/units.txt "")
group_targets_under(${PROJECT_SOURCE_DIR})

# Defines the static library rankcast_<name> from the sources of the current directory.
# The remaining arguments are its dependencies.
function(rankcast_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
  add_library(rankcast_${name} STATIC ${sources} CMakeLists.txt)
  set_target_properties(rankcast_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(rankcast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(rankcast_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY RANKCAST_LIBRARIES rankcast_${name})
endfunction()

# Defines <output_name>_shared, which exports the symbols of a version script, and which other projects link as
# rankcast::<export_name>. The remaining arguments are its objects.
function(rankcast_add_shared_library output_name export_name version_script)
  set(target ${output_name}_shared)
  add_library(${target} SHARED ${ARGN})
  add_library(rankcast::${export_name} ALIAS ${target})
  configure_file(${version_script} ${version_script} @ONLY)
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/${version_script})
  target_link_options(${target} PRIVATE LINKER:--version-script=${CMAKE_CURRENT_BINARY_DIR}/${version_script}
                      $<$<PLATFORM_ID:Linux>:LINKER:-z,nodelete>)
  target_include_directories(${target} INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  set_target_properties(${target} PROPERTIES
    OUTPUT_NAME ${output_name}
    EXPORT_NAME ${export_name}
    VERSION ${PROJECT_VERSION}
    SOVERSION ${PROJECT_VERSION_MAJOR}
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
endfunction()

# Defines the GoogleTest program <name>_test from the sources of the current directory.
# The remaining arguments are its dependencies.
function(rankcast_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()

# Adds each subdirectory of the current directory that has a CMakeLists.txt, except those in the arguments.
function(rankcast_add_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    cmake_path(GET directory FILENAME name)
    if(NOT name IN_LIST ARGN)
      add_subdirectory(${directory})
    endif()
  endforeach()
endfunction()

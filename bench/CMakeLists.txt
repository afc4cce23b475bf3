# The benchmarks are not part of the default build: cmake --build build --target benchmarks
add_custom_target(benchmarks)

# Defines the program <name>_benchmark from the sources of the current directory.
# The remaining arguments are its dependencies.
function(rankcast_add_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_benchmark EXCLUDE_FROM_ALL ${sources})
  set_target_properties(${name}_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench/bin)
  target_link_libraries(${name}_benchmark PRIVATE ${ARGN})
  add_dependencies(benchmarks ${name}_benchmark)
endfunction()

rankcast_add_subdirectories()

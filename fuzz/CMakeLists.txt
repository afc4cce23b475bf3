# Each NAME_fuzzer.cpp is one libFuzzer program, and may use any library of src/ and testbed/.
# Without libFuzzer, the sources are only listed in compile_commands.json, for clang-tidy.
get_property(libraries GLOBAL PROPERTY RANKCAST_LIBRARIES)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(RANKCAST_SANITIZERS MATCHES fuzzer)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  target_link_libraries(${name} PRIVATE ${libraries})
endforeach()

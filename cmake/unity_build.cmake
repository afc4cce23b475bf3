# A unity build compiles the sources of a target as one file. The sanitizer builds and the lint use it for all targets.
# See journal/build-time.md.

# Each source file of the programs would otherwise compile all of CLI11.
foreach(target rankcast_program rankcast-testbed)
  if(TARGET ${target})
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON)
  endif()
endforeach()

# These targets define the same file-local name in several sources.
foreach(target rankcast_coding rankcast_content content_test io_test)
  if(TARGET ${target})
    set_target_properties(${target} PROPERTIES UNITY_BUILD OFF)
  endif()
endforeach()

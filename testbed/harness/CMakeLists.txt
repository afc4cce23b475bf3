rankcast_add_library(testbed_harness rankcast_testbed_emulator rankcast_testbed_report rankcast_testbed_workload rankcast_admin rankcast_testbed_import)

add_dependencies(rankcast_testbed_harness rankcast_clock_offset)
set(clock_library ${PROJECT_BINARY_DIR}/testbed/clock_offset/librankcast_clock_offset.so)
set_source_files_properties(node_clock.cpp PROPERTIES
  COMPILE_DEFINITIONS RANKCAST_CLOCK_LIBRARY="${clock_library}"
  OBJECT_DEPENDS ${clock_library}
)

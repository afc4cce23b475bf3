rankcast_add_test(library rankcast_library rankcast_studio_api rankcast_origin rankcast_testbed_import)

# See disk_gate.hpp.
foreach(function IN ITEMS fdatasync fsync pread pwrite readdir syncfs)
  target_link_options(library_test PRIVATE LINKER:--wrap=${function})
endforeach()

rankcast_add_library(wire rankcast_base)
# ARMv8.1 requires the CRC instructions, and the Cortex cores of ARMv8.0 have them.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64 AND NOT CMAKE_CXX_FLAGS MATCHES "-m(arch|cpu)=")
  target_compile_options(rankcast_wire PRIVATE -march=armv8-a+crc)
endif()

find_package(GTest REQUIRED)
include(GoogleTest)

# A cross build has the tests of the code that differs between CPUs and operating systems.
if(CMAKE_CROSSCOMPILING OR WIN32)
  foreach(directory coding platform wire)
    add_subdirectory(${directory})
  endforeach()
else()
  rankcast_add_subdirectories()
endif()

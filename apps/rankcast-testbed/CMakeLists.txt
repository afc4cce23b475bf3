file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(rankcast-testbed ${sources})
target_link_libraries(
  rankcast-testbed
  PRIVATE CLI11::CLI11
          rankcast_checker
          rankcast_daemon
          rankcast_testbed_harness
)

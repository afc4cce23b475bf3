file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(rankcast_program ${sources})
set_target_properties(rankcast_program PROPERTIES OUTPUT_NAME rankcast)
target_link_libraries(
  rankcast_program
  PRIVATE CLI11::CLI11
          rankcast_cli
          rankcast_library
          rankcast_daemon
          rankcast_studio_operations
)

add_executable(rankcast_program main.cpp ../command.cpp ../fetch_command.cpp ../fetch_support.cpp ../output_commands.cpp)
set_target_properties(rankcast_program PROPERTIES OUTPUT_NAME rankcast)
target_link_libraries(rankcast_program PRIVATE rankcast_cli rankcast_library)
target_link_options(rankcast_program PRIVATE -municode)

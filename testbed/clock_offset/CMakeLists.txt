# The harness embeds this library. The program that loads it need not have a sanitizer's runtime.
add_library(rankcast_clock_offset MODULE clock_offset_preload.cpp)
target_include_directories(rankcast_clock_offset PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(rankcast_clock_offset PRIVATE -fno-sanitize=all -g0)
target_link_options(rankcast_clock_offset PRIVATE -fno-sanitize=all)
target_link_libraries(rankcast_clock_offset PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(rankcast_clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

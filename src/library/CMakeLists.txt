# The programs link rankcast_library statically. librankcast.so exports the same code.
rankcast_add_library(library rankcast_update rankcast_config)
target_include_directories(rankcast_library PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(rankcast_library PRIVATE RANKCAST_VERSION="${PROJECT_VERSION}")

add_library(rankcast_shared SHARED $<TARGET_OBJECTS:rankcast_library>)
add_library(rankcast::rankcast ALIAS rankcast_shared)
target_link_libraries(rankcast_shared PRIVATE rankcast_update rankcast_config)
target_link_options(rankcast_shared PRIVATE LINKER:-z,nodelete,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(rankcast_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
set_target_properties(rankcast_shared PROPERTIES
  OUTPUT_NAME rankcast
  EXPORT_NAME rankcast
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

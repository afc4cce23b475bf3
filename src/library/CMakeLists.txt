rankcast_add_library(library rankcast_update rankcast_config)
target_include_directories(rankcast_library PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(rankcast_library PRIVATE RANKCAST_VERSION="${PROJECT_VERSION}")
add_library(rankcast::core ALIAS rankcast_library)

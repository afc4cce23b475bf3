rankcast_add_library(library rankcast_update rankcast_mirror rankcast_config)
target_include_directories(rankcast_library PUBLIC ${PROJECT_SOURCE_DIR}/include)
add_library(rankcast::core ALIAS rankcast_library)

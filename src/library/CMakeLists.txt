rankcast_add_public_library(library rankcast rankcast rankcast_update rankcast_config)
target_compile_definitions(rankcast_library PRIVATE RANKCAST_VERSION="${PROJECT_VERSION}")

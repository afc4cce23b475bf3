rankcast_add_library(tree rankcast_content ${RANKCAST_ZSTD_LIBRARY})
target_include_directories(rankcast_tree SYSTEM PUBLIC ${RANKCAST_ZSTD_INCLUDE_DIRECTORY})

rankcast_add_library(tree rankcast_content PkgConfig::ZSTD)

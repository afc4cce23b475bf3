rankcast_add_library(packer rankcast_update PkgConfig::UTF8PROC)

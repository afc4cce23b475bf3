rankcast_add_library(coding rankcast_base PkgConfig::RANKCAST_ISAL)

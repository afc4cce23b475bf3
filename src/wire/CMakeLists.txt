rankcast_add_library(wire rankcast_base PkgConfig::RANKCAST_ISAL)

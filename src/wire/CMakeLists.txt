rankcast_add_library(wire rankcast_base PkgConfig::ISAL)

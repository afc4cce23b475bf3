rankcast_add_library(admin rankcast_cli PkgConfig::EVENT PkgConfig::PROMETHEUS)

rankcast_add_library(admin rankcast_rollout rankcast_cli PkgConfig::EVENT PkgConfig::PROMETHEUS)

# The platform defines get_platform(), and builds on the classes of this directory.
rankcast_add_library(runtime rankcast_content OpenSSL::SSL ${RANKCAST_PLATFORM_TARGET})
target_compile_features(rankcast_runtime PUBLIC cxx_std_20)

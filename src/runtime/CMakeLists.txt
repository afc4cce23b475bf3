# The platform defines get_platform(), and builds on the classes of this directory.
rankcast_add_library(runtime rankcast_content OpenSSL::SSL ${RANKCAST_PLATFORM_TARGET})
target_include_directories(rankcast_runtime SYSTEM PUBLIC ${RANKCAST_CURL_INCLUDE_DIRECTORY})
target_compile_features(rankcast_runtime PUBLIC cxx_std_20)

rankcast_add_library(base fmt::fmt tl::expected OpenSSL::Crypto Threads::Threads ${RANKCAST_SYSTEM_LIBRARIES})
set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS RANKCAST_VERSION="${PROJECT_VERSION}")

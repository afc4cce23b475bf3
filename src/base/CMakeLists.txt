rankcast_add_library(base fmt::fmt tl::expected OpenSSL::Crypto Threads::Threads ${RANKCAST_SYSTEM_LIBRARIES})

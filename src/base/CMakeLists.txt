rankcast_add_library(base fmt::fmt spdlog::spdlog tl::expected OpenSSL::Crypto Threads::Threads)

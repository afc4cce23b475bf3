rankcast_add_library(io rankcast_base rankcast_content OpenSSL::SSL)

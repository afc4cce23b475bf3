rankcast_add_library(identity rankcast_content rankcast_wire OpenSSL::SSL)

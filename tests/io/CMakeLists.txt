rankcast_add_test(io rankcast_io)

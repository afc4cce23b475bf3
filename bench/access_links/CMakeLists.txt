rankcast_add_benchmark(access_links rankcast_io rankcast_link CLI11::CLI11)

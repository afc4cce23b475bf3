rankcast_add_benchmark(bootstrap rankcast_face rankcast_io CLI11::CLI11)

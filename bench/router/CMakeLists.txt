rankcast_add_benchmark(router_load rankcast_cli rankcast_consumer rankcast_link rankcast_names
                       CLI11::CLI11)

rankcast_add_benchmark(tun_link rankcast_io rankcast_link CLI11::CLI11 nlohmann_json::nlohmann_json)

rankcast_add_library(cli rankcast_config CLI11::CLI11 nlohmann_json::nlohmann_json spdlog::spdlog)

rankcast_add_library(forwarder rankcast_consumer rankcast_discovery rankcast_ordering rankcast_rollout rankcast_control_plane rankcast_tables
                     rankcast_tree spdlog::spdlog)

rankcast_add_test(forwarder rankcast_client rankcast_forwarder rankcast_network rankcast_origin
                  rankcast_scenario rankcast_testbed_disk rankcast_testbed_workload rankcast_testbed_import)

rankcast_add_test(cli rankcast_cli)

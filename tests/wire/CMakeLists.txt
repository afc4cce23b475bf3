rankcast_add_test(wire rankcast_wire)

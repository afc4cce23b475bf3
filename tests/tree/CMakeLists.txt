rankcast_add_test(tree rankcast_tree)

rankcast_add_test(link rankcast_link)

rankcast_add_library(windows rankcast_runtime ${RANKCAST_SYSTEM_LIBRARIES})

find_package(GTest REQUIRED)
include(GoogleTest)

rankcast_add_subdirectories()

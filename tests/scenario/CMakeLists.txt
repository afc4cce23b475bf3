rankcast_add_test(scenario rankcast_scenario)
target_compile_definitions(scenario_test PRIVATE RANKCAST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

rankcast_add_test(baselines rankcast_simulator)
target_compile_definitions(baselines_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

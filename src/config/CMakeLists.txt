rankcast_add_library(config rankcast_entitlement rankcast_runtime rankcast_face nlohmann_json::nlohmann_json)
if(NOT RANKCAST_PLATFORM_TARGET STREQUAL rankcast_io)
  set_source_files_properties(address_probe.cpp PROPERTIES HEADER_FILE_ONLY ON)  # A client does not use it.
endif()

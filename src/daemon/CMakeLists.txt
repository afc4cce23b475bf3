rankcast_add_library(daemon rankcast_admin rankcast_forwarder rankcast_origin CLI11::CLI11
                     tomlplusplus::tomlplusplus)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(rankcast_daemon PUBLIC ${IPSEC_MB_LIBRARY})
  target_compile_definitions(rankcast_daemon PRIVATE RANKCAST_HAS_IPSEC_MB)
endif()

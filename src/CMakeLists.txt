# The client library consists of these directories, src/library and a platform.
set(RANKCAST_CLIENT_DIRECTORIES
    base client coding config congestion consumer content discovery entitlement face identity mirror names ordering proxy rollout routing
    runtime tree update wire)

if(RANKCAST_BUILDS_SERVERS)
  rankcast_add_subdirectories(windows)
  return()
endif()

set(directories ${RANKCAST_CLIENT_DIRECTORIES} library bundle)
if(RANKCAST_PLATFORM_TARGET MATCHES "^rankcast_(io|windows)$")
  list(APPEND directories ${CMAKE_MATCH_1})
endif()
if(TARGET PkgConfig::RANKCAST_UTF8PROC)
  list(APPEND directories control_plane origin_client origin_protocol packer studio_api studio_operations)
endif()
if(PROJECT_IS_TOP_LEVEL)
  list(APPEND directories cli)
endif()
foreach(directory IN LISTS directories)
  add_subdirectory(${directory})
endforeach()

# The client library needs only these. The results become cache variables, which a parent project shares.
find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(fmt REQUIRED)
find_package(tl-expected REQUIRED)
find_package(nlohmann_json REQUIRED)
find_path(RANKCAST_ZSTD_INCLUDE_DIRECTORY zstd.h REQUIRED)
find_library(RANKCAST_ZSTD_LIBRARY zstd REQUIRED)
find_path(RANKCAST_CURL_INCLUDE_DIRECTORY curl/curl.h REQUIRED)  # The platform loads the library on first use.
if(WIN32)
  list(APPEND RANKCAST_SYSTEM_LIBRARIES bcrypt crypt32 iphlpapi ws2_32)
endif()

if(PROJECT_IS_TOP_LEVEL)
  find_package(spdlog REQUIRED)
  find_package(CLI11 REQUIRED)
endif()

if(RANKCAST_BUILDS_SERVERS)
  find_package(PkgConfig REQUIRED)
  find_package(tomlplusplus REQUIRED)
  pkg_check_modules(RANKCAST_UTF8PROC REQUIRED IMPORTED_TARGET libutf8proc)
  pkg_check_modules(RANKCAST_EVENT REQUIRED IMPORTED_TARGET libevent_core libevent_extra)
  pkg_check_modules(RANKCAST_PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
  find_library(IPSEC_MB_LIBRARY IPSec_MB)  # Optional, because it exists only for x86-64.
elseif(RANKCAST_PLATFORM_TARGET STREQUAL rankcast_io)
  # With utf8proc, a parent project also gets the publish library.
  find_package(PkgConfig QUIET)
  pkg_check_modules(RANKCAST_UTF8PROC QUIET IMPORTED_TARGET libutf8proc)
endif()

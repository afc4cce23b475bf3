# The pkg-config prefixes become cache variables, which a parent project shares.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(RANKCAST_ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(RANKCAST_ZSTD REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(RANKCAST_UTF8PROC REQUIRED IMPORTED_TARGET libutf8proc)

# Only the programs need these.
if(PROJECT_IS_TOP_LEVEL)
  find_package(CLI11 REQUIRED)
  find_package(tomlplusplus REQUIRED)
  pkg_check_modules(RANKCAST_EVENT REQUIRED IMPORTED_TARGET libevent_core libevent_extra)
  pkg_check_modules(RANKCAST_PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
  find_library(IPSEC_MB_LIBRARY IPSec_MB)  # Optional, because it exists only for x86-64.
endif()

# Install rules and the Debian package. scripts/package uses them.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS rankcast_program)
install(TARGETS rankcast_shared rankcast_static EXPORT rankcast INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ../include/rankcast TYPE INCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC)
install(FILES ../README.md ../CHANGELOG.md TYPE DOC OPTIONAL)
install(FILES copyright TYPE DOC)

set(cmake_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rankcast)
install(EXPORT rankcast NAMESPACE rankcast:: FILE rankcast-config.cmake DESTINATION ${cmake_directory})
write_basic_package_version_file(rankcast-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rankcast-config-version.cmake DESTINATION ${cmake_directory})

if(WIN32)
  configure_file(${RANKCAST_CURL_INCLUDE_DIRECTORY}/../bin/libcurl.dll ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/libcurl.dll
                 COPYONLY)
  install(PROGRAMS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/libcurl.dll TYPE BIN)
  return()
endif()

install(TARGETS rankcast-testbed)
install(TARGETS rankcast-publish_shared EXPORT rankcast INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY ../deploy/ DESTINATION ${CMAKE_INSTALL_DATADIR}/rankcast)

# Debian requires a changelog in its own format.
set(RANKCAST_MAINTAINER "The rankcast project <rankcast@example.org>" CACHE STRING "Maintainer of the package")
string(TIMESTAMP changelog_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
configure_file(changelog.in changelog @ONLY)
execute_process(COMMAND gzip --best --no-name --force changelog WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                COMMAND_ERROR_IS_FATAL ANY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz TYPE DOC)

file(RELATIVE_PATH pkgconfig_to_prefix /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
function(install_pkgconfig_file library description)
  configure_file(rankcast.pc.in ${library}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${library}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()
install_pkgconfig_file(rankcast "Fetches verified content by name over several paths at once")
install_pkgconfig_file(rankcast-publish "Publishes and releases versions on a rankcast network")

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT ${RANKCAST_MAINTAINER})
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Coded multipath content network")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "rankcast delivers signed content by name, over several lossy paths at once.
This package has the origin, the router, the client, the libraries for
launchers and for publishing, and the testbed.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "passwd, libcurl4, ca-certificates")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

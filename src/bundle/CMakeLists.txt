# Links the client library and its dependencies into one file: rankcast::rankcast or rankcast::static.
add_library(rankcast_fmt OBJECT fmt_definitions.cpp)
target_include_directories(rankcast_fmt SYSTEM PRIVATE $<TARGET_PROPERTY:fmt::fmt,INTERFACE_INCLUDE_DIRECTORIES>)
target_compile_options(rankcast_fmt PRIVATE -O0)
set(objects $<TARGET_OBJECTS:rankcast_library> $<TARGET_OBJECTS:rankcast_fmt>)

list(TRANSFORM RANKCAST_CLIENT_DIRECTORIES PREPEND rankcast_ OUTPUT_VARIABLE targets)
list(APPEND targets ${RANKCAST_PLATFORM_TARGET})
list(TRANSFORM targets REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)

# A dependency without an archive beside its shared library stays external.
set(external_libraries ${RANKCAST_SYSTEM_LIBRARIES})
foreach(library ${OPENSSL_SSL_LIBRARY} ${OPENSSL_CRYPTO_LIBRARY} ${RANKCAST_ZSTD_LIBRARY})
  cmake_path(REPLACE_EXTENSION library .a OUTPUT_VARIABLE archive)
  if(EXISTS ${archive})
    list(APPEND archives ${archive})
  else()
    list(APPEND external_libraries ${library})
  endif()
endforeach()

add_library(rankcast_openssl OBJECT openssl_initialization.cpp)
target_link_libraries(rankcast_openssl PRIVATE OpenSSL::Crypto)
if(NOT OPENSSL_CRYPTO_LIBRARY IN_LIST external_libraries)
  list(APPEND objects $<TARGET_OBJECTS:rankcast_openssl>)
endif()

# A DLL has its own C++ run time, so it exports only the C API.
if(WIN32)
  rankcast_add_shared_library(rankcast rankcast c_exports.map ${objects})
  target_link_options(rankcast_shared PRIVATE LINKER:--export-all-symbols)
else()
  rankcast_add_shared_library(rankcast rankcast exports.map ${objects})
endif()
target_link_libraries(rankcast_shared PRIVATE -Wl,--start-group ${archives} -Wl,--end-group ${external_libraries})
add_dependencies(rankcast_shared ${targets})
if(NOT RANKCAST_SANITIZERS)
  target_link_options(rankcast_shared PRIVATE LINKER:--no-undefined)
endif()

if(WIN32)
  # The symbols of COMDAT sections must stay global in COFF, so this only merges the archives.
  add_library(rankcast_static STATIC merged.c)  # The empty source makes the target follow the archives.
  add_dependencies(rankcast_static rankcast_library rankcast_fmt rankcast_openssl ${targets})
  add_custom_command(OUTPUT merged.a merged.c
    COMMAND ${CMAKE_COMMAND} -E rm -f thin.a
    COMMAND ${CMAKE_AR} qc --thin thin.a ${objects} ${archives}
    COMMAND ${CMAKE_AR} -M < ${CMAKE_CURRENT_SOURCE_DIR}/merge_archives.mri
    COMMAND ${CMAKE_COMMAND} -E touch merged.c
    DEPENDS ${objects} ${archives} COMMAND_EXPAND_LISTS VERBATIM)
  add_custom_command(TARGET rankcast_static POST_BUILD COMMAND ${CMAKE_COMMAND} -E copy merged.a $<TARGET_FILE:rankcast_static>)
else()
  # One relocatable object, in which every symbol but the API is local. objcopy skips common and unique
  # symbols, so -d allocates the former, and a first pass makes the latter weak. An undefined symbol must stay
  # strong, or the linker does not take it from a static C++ run time.
  add_custom_command(
    OUTPUT rankcast.o
    COMMAND ${CMAKE_LINKER} --relocatable -d --force-group-allocation -o rankcast.o ${objects} --start-group ${archives} --end-group
    COMMAND ${CMAKE_NM} --defined-only --extern-only --format=just-symbols rankcast.o | grep ^_Z > weak_symbols.txt
    COMMAND ${CMAKE_OBJCOPY} --weaken-symbols=weak_symbols.txt rankcast.o
    COMMAND ${CMAKE_OBJCOPY} --localize-hidden --wildcard --keep-global-symbols=${CMAKE_CURRENT_SOURCE_DIR}/static_exports.txt rankcast.o
    DEPENDS rankcast_library rankcast_fmt rankcast_openssl ${targets} ${objects} ${archives} static_exports.txt
    COMMAND_EXPAND_LISTS VERBATIM)
  add_library(rankcast_static STATIC rankcast.o)
endif()
add_library(rankcast::static ALIAS rankcast_static)
target_include_directories(rankcast_static INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(rankcast_static INTERFACE ${external_libraries} "$<$<LINK_LANGUAGE:C>:stdc++;m>")
set_target_properties(rankcast_static PROPERTIES
  OUTPUT_NAME rankcast
  EXPORT_NAME static
  LINKER_LANGUAGE CXX
  ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

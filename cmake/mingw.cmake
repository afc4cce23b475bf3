add_compile_definitions(_WIN32_WINNT=0x0A00 NTDDI_VERSION=NTDDI_WIN10_RS4 WIN32_LEAN_AND_MEAN)

# GCC spills AVX registers with aligned moves, but aligns the stack of Windows only to 16 bytes (GCC bug 54412).
add_compile_options(-Wa,-muse-unaligned-vector-move,-mbig-obj)

# The program and the DLL need only the DLLs of Windows.
add_link_options(-static)

# libstdc++ 12.2 decodes a narrow path in the C locale, which cannot be UTF-8, but encodes it as UTF-8. This
# corrects a copy of its header.
find_file(RANKCAST_PATH_HEADER bits/fs_path.h PATHS ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES} NO_DEFAULT_PATH
          NO_CMAKE_FIND_ROOT_PATH)
if(RANKCAST_PATH_HEADER AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  file(READ ${RANKCAST_PATH_HEADER} header)
  string(REPLACE "_UCvt : std::codecvt<wchar_t, char, std::mbstate_t>" "_UCvt : std::codecvt_utf8_utf16<wchar_t>"
         header "${header}")
  file(CONFIGURE OUTPUT libstdc++/bits/fs_path.h CONTENT "@header@" @ONLY)
  include_directories(BEFORE SYSTEM ${PROJECT_BINARY_DIR}/libstdc++)
endif()

# Exploit mitigations, for programs and libraries that parse what anonymous peers send.
include(CheckPIESupported)
check_pie_supported()
add_link_options(LINKER:-z,relro,-z,now,-z,noexecstack)

include(CheckCXXCompilerFlag)
check_cxx_compiler_flag(-fcf-protection RANKCAST_HAS_CF_PROTECTION)  # x86-64 only.
add_compile_options(-fstack-protector-strong -fstack-clash-protection -Wformat -Werror=format-security
                    $<$<BOOL:${RANKCAST_HAS_CF_PROTECTION}>:-fcf-protection>)

# The checked functions of glibc need optimization, and would hide their calls from the sanitizers.
if(NOT RANKCAST_SANITIZERS AND NOT CMAKE_CXX_FLAGS MATCHES _FORTIFY_SOURCE)
  add_compile_options("$<$<NOT:$<CONFIG:Debug>>:-U_FORTIFY_SOURCE;-D_FORTIFY_SOURCE=2>")
endif()

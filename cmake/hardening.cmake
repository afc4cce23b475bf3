# Exploit mitigations, for programs and libraries that parse what anonymous peers send.
include(CheckPIESupported)
check_pie_supported()
add_link_options(LINKER:-z,relro,-z,now,-z,noexecstack)

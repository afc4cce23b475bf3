"""Runs a command in which some system calls fail: fail_system_calls.py CALL[,CALL]... ERRNO COMMAND...

With an ERRNO of 0, the calls succeed and have no effect.
"""
import ctypes
import os
import sys

SCMP_ACT_ALLOW = 0x7FFF0000
SCMP_ACT_ERRNO = 0x00050000


def install_filter(call_names, error_number):
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(SCMP_ACT_ALLOW))
    for name in call_names:
        call_number = seccomp.seccomp_syscall_resolve_name(name.encode())
        assert seccomp.seccomp_rule_add(context, SCMP_ACT_ERRNO | error_number, call_number, 0) == 0, name
    assert seccomp.seccomp_load(context) == 0


def make_failure_prefix(call_names, error_number):
    """Returns the words that precede the command."""
    return [sys.executable, __file__, call_names, error_number]


if __name__ == "__main__":
    install_filter(sys.argv[1].split(","), int(sys.argv[2]))
    os.execv(sys.argv[3], sys.argv[3:])

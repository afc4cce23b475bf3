"""Detects this fault: a fetch exits 1 under a seccomp profile that answers EPERM to the system calls that it
does not know, as older container runtimes do for epoll_pwait2().

Expected: the fetch succeeds.

CONTROL=1 answers ENOSYS.
"""

import errno
import os
import subprocess

from harness import NAME, create_network, report_result

ERROR_NUMBER = errno.ENOSYS if os.environ.get("CONTROL") == "1" else errno.EPERM
LAUNCHER_SOURCE = """
    #include <linux/filter.h>
    #include <linux/seccomp.h>
    #include <sys/prctl.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int main(int argument_count, char** arguments) {
      struct sock_filter instructions[] = {
          BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_epoll_pwait2, 0, 1),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ERROR_NUMBER),
          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
      struct sock_fprog program = {4, instructions};
      if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0) execv(arguments[1], arguments + 1);
      return 127;
    }"""

network = create_network()
subprocess.run(["gcc", f"-DERROR_NUMBER={ERROR_NUMBER}", "-xc", "-", "-o", "launcher"], input=LAUNCHER_SOURCE,
               text=True, check=True)
subprocess.run(["./launcher", "/bin/true"], check=True)
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
fetch = network.fetch_name(NAME, [origins[0]], prefix="./launcher")
report_result(fetch.sha256 == publish.sha256,
              f"with {errno.errorcode[ERROR_NUMBER]} for epoll_pwait2: expected exit 0, "
              f"got {fetch.format_outcome()}")

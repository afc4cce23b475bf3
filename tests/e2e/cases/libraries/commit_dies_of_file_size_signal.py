"""Detects this fault: under a file size limit, rankcast_commit_output() kills the launcher with SIGXFSZ.

Expected: the call returns RANKCAST_OK or RANKCAST_IO_ERROR. CONTROL=1 ignores SIGXFSZ in the launcher.
"""

import os
import subprocess
from pathlib import Path

from client_library import IO_ERROR, OK, compile_program
from harness import mount_tmpfs, report_result, require_success
from tree_network import TreeNetwork, generate_bytes

LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <signal.h>

int main(int argument_count, char** arguments) {
  signal(SIGXFSZ, arguments[1][0] == '1' ? SIG_IGN : SIG_DFL);
  return rankcast_commit_output("disk/game");
}
"""

trees = TreeNetwork()
files = {f"asset{index}": generate_bytes(index, 100) for index in range(2000)}
trees.publish_tree("1.0", files)
trees.publish_tree("2.0", {**files, "asset0": b"changed"}, "1.0")
Path("disk").mkdir()
mount_tmpfs("disk", 100_000_000)
require_success(trees.fetch_tree("1.0", "disk/game"))
require_success(trees.fetch_tree("2.0", "disk/game", ["--stage"]))
launcher = compile_program("launcher", LAUNCHER_SOURCE)
exit_code = subprocess.run(
    ["prlimit", "--fsize=16384", "--core=0", launcher, os.environ.get("CONTROL", "0")]
).returncode
report_result(
    exit_code in (OK, IO_ERROR),
    (
        f"the launcher exits {exit_code}, and the update marker exists:"
        f" {Path('disk/game/.rankcast-updating').exists()}"
    ),
)

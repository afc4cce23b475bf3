"""Detects this fault: `commit` installs a withdrawn build if its replacement has an earlier timestamp.

The console stages version 2. The studio unpublishes it, and publishes a fixed build under the same name from
a machine whose clock is 60 s behind. The launcher runs `commit` while it preloads the fixed build.

Expected: `commit` does not install the withdrawn build. With CONTROL=1, the publisher's clock is correct.
"""

import os
import time
from pathlib import Path

from harness import (PUBLISHER_ARGUMENTS, build_preload_environment, report_result, require_condition,
                     require_success)
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, write_tree

CLOCK_OFFSET_S = 0 if os.environ.get("CONTROL") == "1" else -60
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += %d;
  return result;
}
"""

trees = TreeNetwork()
withdrawn_program = generate_bytes(2)
trees.publish_tree("1", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game": Executable(withdrawn_program)}, "1")
require_success(trees.fetch_tree("1", "starfall"))
require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
source = write_tree("fixed", {"game": Executable(generate_bytes(3, 6_000_000))})
require_success(trees.network.run_command(
    "publish", trees.origins,
    [source, f"{NAME_PREFIX}/2", "--base", f"{NAME_PREFIX}/1", "--quiet", *PUBLISHER_ARGUMENTS],
    environment=build_preload_environment(CLOCK_SOURCE % CLOCK_OFFSET_S)))

fetch = trees.start_fetch("2", "starfall", ["--preload", "--rate-limit", "4Mbit/s"])
time.sleep(4)
require_condition(fetch.process.poll() is None, "the preload has ended before the commit")
commit = run_output_command(trees, "commit", "starfall")
is_withdrawn_installed = Path("starfall/game").read_bytes() == withdrawn_program
report_result(not is_withdrawn_installed, f"commit gave {commit.format_outcome()}; "
                                          f"the withdrawn build is installed: {is_withdrawn_installed}")

"""Detects this fault: with few free descriptors, a verification reports the files of an intact
installation as "wrong content".

Expected: under each limit, the library and the command succeed or report an error other than a mismatch.
CONTROL=1 leaves 64 more descriptors free.
"""

import os
import subprocess

from client_library import MISMATCH, compile_program
from harness import report_result, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

EXTRA_DESCRIPTOR_COUNT = 64 if os.environ.get("CONTROL") == "1" else 0
LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>

int main(int argument_count, char** arguments) {
  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = "game";
  options.paths = paths;
  options.trusted_key_files = keys;
  options.timeout_s = 2;
  options.mode = RANKCAST_MODE_VERIFY;
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  return status;
}
"""

trees = TreeNetwork()
trees.publish_tree("1.0", {f"asset{index}": generate_bytes(index, 1_000_000) for index in range(30)})
require_success(trees.fetch_tree("1.0", "game"))
launcher = compile_program("launcher", LAUNCHER_SOURCE)
statuses = {"library": {}, "command": {}}
for limit in range(5 + EXTRA_DESCRIPTOR_COUNT, 15 + EXTRA_DESCRIPTOR_COUNT):
    prefix = f"prlimit --nofile={limit}"
    statuses["library"][limit] = subprocess.run(
        [*prefix.split(), launcher, f"{NAME_PREFIX}/1.0", str(trees.router)]
    ).returncode
    statuses["command"][limit] = trees.verify_tree("1.0", "game", prefix=prefix, timeout_s=2).exit_code
report_result(
    all(MISMATCH not in by_limit.values() for by_limit in statuses.values()),
    f"status by RLIMIT_NOFILE for an intact installation: {statuses}",
)

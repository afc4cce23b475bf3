"""Detects this fault: `recover` ignores an unmounted mount point from which the update only deletes files.

`movies` is a mount point, and version 2 drops one of its two files. The update is killed after that file has
moved to its backup. After the reboot, the launcher runs `recover` and a fetch before the disk is mounted.

Expected: both exit 6, and `recover` exits 0 with a whole version once the disk is mounted. With CONTROL=1,
version 2 also changes the other file of `movies`.
"""

import os
from pathlib import Path

from harness import build_preload_environment, report_result, require_condition, require_success
from outputs import Volume, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker

KILL_SOURCE = r"""
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <fcntl.h>
#include <unistd.h>
int rename(const char* source, const char* destination) {
  if (strstr(destination, "commit.installing")) kill(getpid(), SIGKILL);
  return syscall(SYS_renameat, AT_FDCWD, source, AT_FDCWD, destination);
}
"""

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1)), "movies/intro.mp4": generate_bytes(2),
                 "movies/teaser.mp4": generate_bytes(3)}
second_version = {"game": Executable(generate_bytes(4)),
                  "movies/intro.mp4": generate_bytes(5 if os.environ.get("CONTROL") else 2)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
volume = Volume("ext4", "starfall/movies", 32 << 20)
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")
update = trees.fetch_tree("stable", "starfall", environment=build_preload_environment(KILL_SOURCE))
require_condition(update.exit_code == -9 and has_update_marker("starfall"), "the commit was not interrupted")

volume.unmount_image()
early_recovery = run_output_command(trees, "recover", "starfall")
early_fetch = trees.fetch_tree("stable", "starfall")
hidden_names = os.listdir("starfall/movies")
volume.mount_image()
recovery = run_output_command(trees, "recover", "starfall")
require_success(trees.fetch_tree("stable", "starfall"))
extra_names = sorted({path.name for path in Path("starfall/movies").iterdir()} - {"intro.mp4", "lost+found"})
exit_codes = [early_recovery.exit_code, early_fetch.exit_code, recovery.exit_code]
report_result(exit_codes == [6, 6, 0] and not extra_names and not hidden_names,
              f"expected the exit codes [6, 6, 0], got {exit_codes}; written below the mount point: "
              f"{hidden_names}; left in movies after another fetch: {extra_names}")

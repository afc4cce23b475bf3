"""Detects this fault: after a power loss on Btrfs, `recover` reports `completed`, but the files that the
version has dropped remain.

Expected: after `recover`, exactly the files of one version, and nothing displaced. CONTROL=1 only kills
the commit. It needs strace and btrfs-progs.
"""

import itertools
import os

from harness import report_result, require_success
from outputs import Volume, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files


def list_files(directory):
    return {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()} - {
        ".rankcast-components"
    }


trees = TreeNetwork()
first_version = {
    "game.bin": Executable(generate_bytes(1)),
    "data/world.pak": generate_bytes(2),
    "data/patch-1.pak": generate_bytes(3),
    "plugins/old.so": generate_bytes(4),
}
second_version = {"game.bin": Executable(generate_bytes(5)), "data/world.pak": generate_bytes(6)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
volume = Volume("btrfs", "disk")

failures = []
for sync_number in itertools.count(1):
    output = volume.directory / f"starfall{sync_number}"
    require_success(trees.fetch_tree("1", output))
    require_success(trees.fetch_tree("2", output, ["--stage"]))
    volume.sync_volume()
    commit = run_output_command(
        trees,
        "commit",
        output,
        f"strace -f -o /dev/null -e trace=fsync -e inject=fsync:signal=KILL:when={sync_number}",
    )
    if not os.environ.get("CONTROL"):
        volume.simulate_power_loss()
    recovery = require_success(run_output_command(trees, "recover", output))
    is_whole = any(
        list_files(output) == set(version) and not list_wrong_files(output, version)
        for version in (first_version, second_version)
    )
    if not is_whole or recovery.result["displaced"]:
        require_success(trees.fetch_tree("2", output))
        failures.append(sync_number)
        print(
            f"fsync {sync_number}: recover {recovery.result['action']},"
            f" {len(recovery.result['displaced'])} displaced; obsolete files after another fetch:"
            f" {sorted(list_files(output) - set(second_version))}"
        )
    if commit.exit_code == 0:
        break
volume.unmount_image()
report_result(
    not failures,
    (
        f"expected exactly one version after each of {sync_number} interruptions, got parts of "
        f"two at the fsync calls {failures}"
    ),
)

"""Detects this fault: a recovery that runs before the disk of a moved directory is attached throws away
what a later one needs.

Expected: with the disk back, `recover` exits 0, and after a fetch no backup is left. CONTROL=1 keeps the
disk attached. It needs strace.
"""

import itertools
import os
import shutil
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
for number in (1, 2):
    trees.publish_tree(
        str(number),
        {
            "game.bin": Executable(generate_bytes(number)),
            "data/world.pak": generate_bytes(10 + number),
            "data/settings.ini": b"\n",
        },
        "1" if number == 2 else None,
    )
Path("external").mkdir()
mount_tmpfs("external", 100 << 20)

failed_recoveries, hidden_backups = [], []
for sync_number in itertools.count(1):
    output, moved_directory = Path(f"starfall{sync_number}"), Path(f"external/data{sync_number}").absolute()
    require_success(trees.fetch_tree("1", output))
    shutil.move(output / "data", moved_directory)
    (output / "data").symlink_to(moved_directory)
    (moved_directory / "settings.ini").write_bytes(b"invert_mouse=true\n")
    require_success(trees.fetch_tree("2", output, ["--stage"]))
    commit = run_output_command(
        trees,
        "commit",
        output,
        f"strace -f -o /dev/null -e trace=fsync -e inject=fsync:signal=KILL:when={sync_number}",
    )
    hidden_directory = moved_directory if os.environ.get("CONTROL") else Path("external/unattached")
    moved_directory.rename(hidden_directory)
    trees.fetch_tree("2", output)
    hidden_directory.rename(moved_directory)

    if run_output_command(trees, "recover", output).exit_code != 0:
        failed_recoveries.append(sync_number)
    require_success(trees.fetch_tree("2", output))
    if list(moved_directory.glob(".rankcast-staging-*")):
        hidden_backups.append(sync_number)
    if commit.exit_code == 0:
        break
report_result(
    not failed_recoveries and not hidden_backups,
    (
        f"expected a clean recovery after each of {sync_number} interruptions; recover has failed at the"
        f" fsync calls {failed_recoveries}, and backups stay hidden at {hidden_backups}"
    ),
)

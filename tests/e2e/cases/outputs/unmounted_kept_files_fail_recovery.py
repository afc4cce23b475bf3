"""Detects this fault: `recover` exits 7 for an interrupted update of the program alone, if the disk with the
game's unchanged archives is not mounted yet.

The commit is killed after it has moved the old program away. The launcher starts without the second disk.

Expected: `recover` exits 0 or 6. With the disk back, it exits 0 and leaves one whole version, also if a fetch
has run in between. CONTROL=1 keeps the disk mounted.
"""

import shutil
from pathlib import Path

from harness import mount_tmpfs, report_result, require_condition, require_success, run_tool
from operations import IS_CONTROL
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker, list_wrong_files

KILL_PREFIX = "strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=2"

trees = TreeNetwork()
archives = {f"data/{index}.pak": generate_bytes(index) for index in range(3)}
versions = [{"game": Executable(generate_bytes(seed)), **archives} for seed in "ab"]
trees.publish_tree("1.0", versions[0])
trees.publish_tree("1.1", versions[1], "1.0")
failures = []
for variant in ("recover", "fetch"):
    output, disk = Path(variant), Path(f"{variant}-disk")
    require_success(trees.fetch_tree("1.0", output))
    disk.mkdir()
    mount_tmpfs(disk, 10 << 20)
    for path in archives:
        shutil.move(output / path, disk)
    mount_command = f"mount --no-mtab --bind {disk} {output}/data"
    run_tool(mount_command)
    require_success(trees.fetch_tree("1.1", output, ["--stage"]))
    run_output_command(trees, "commit", output, KILL_PREFIX)
    require_condition(has_update_marker(output), "SIGKILL has not interrupted the commit")
    if not IS_CONTROL:
        run_tool(f"umount --no-mtab {output}/data")
    first = run_output_command(trees, "recover", output)
    if first.exit_code not in (0, 6):
        failures.append(f"{variant}, without the disk: {first.format_outcome()}")
    if variant == "fetch":
        trees.fetch_tree("1.1", output, ["--deadline", "1"], paths=["127.0.0.1:7999"])
    if not IS_CONTROL:
        run_tool(mount_command)
    second = run_output_command(trees, "recover", output)
    if second.exit_code != 0 or all(list_wrong_files(output, version) for version in versions):
        failures.append(f"{variant}, with the disk: {second.format_outcome()}")
report_result(not failures, f"expected no failed recovery, got {failures}")

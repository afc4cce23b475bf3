"""Detects this fault: a fetch before a mount point of the output is mounted destroys what the recovery of
an interrupted commit needs.

Expected: with the disk back, `recover` exits 0 and leaves one whole version. CONTROL=1 keeps the disk
mounted.
"""
import os
from pathlib import Path
from harness import mount_tmpfs, report_result, require_condition, require_success, run_tool
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker, list_wrong_files

trees = TreeNetwork()
versions = [
    {"game.bin": Executable(generate_bytes(number)), "data/world.pak": generate_bytes(10 + number)}
    for number in (1, 2)
]
trees.publish_tree("1", versions[0])
trees.publish_tree("2", versions[1], "1")
failures = []
for variant in ("mount-point", "link"):
    output, disk = Path(variant), Path(f"{variant}-disk")
    require_success(trees.fetch_tree("1", output))
    disk.mkdir()
    mount_tmpfs(disk, 10 << 20)
    (disk / "world.pak").write_bytes(versions[0]["data/world.pak"])
    (output / "data/world.pak").unlink()
    mount_point = output / "data"
    if variant == "link":
        mount_point = mount_point.rename("external").absolute()
        (output / "data").symlink_to(mount_point)
    run_tool(f"mount --no-mtab --bind {disk} {mount_point}")
    require_success(trees.fetch_tree("2", output, ["--stage"]))
    run_output_command(
        trees,
        "commit",
        output,
        "strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=3",
    )
    require_condition(has_update_marker(output), "SIGKILL has not interrupted the commit")
    if not os.environ.get("CONTROL"):
        run_tool(f"umount --no-mtab {mount_point}")
    trees.fetch_tree("2", output)
    if not os.environ.get("CONTROL"):
        run_tool(f"mount --no-mtab --bind {disk} {mount_point}")
    recovery = run_output_command(trees, "recover", output)
    if recovery.exit_code != 0 or all(list_wrong_files(output, version) for version in versions):
        failures.append(f"{variant}: {recovery.format_outcome()}")
report_result(not failures, f"expected one whole version after each recovery, got failures {failures}")

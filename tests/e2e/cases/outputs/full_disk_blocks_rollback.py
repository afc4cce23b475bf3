"""Detects this fault: on a full disk, a commit fails, its rollback fails too, and `recover` and `discard`
exit 6.

Expected: one whole version after `commit`, `recover` and `discard`. CONTROL=1 leaves 2 MiB free
throughout.
"""

import os
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success, wait_until
from outputs import Volume, run_output_command, start_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker, list_wrong_files

DELAY_PREFIX = "strace -f -o /dev/null -e trace=rename -e inject=rename:delay_exit=1000000:when=1..4"


def create_version(seed, directory, level_count, map_count):
    return {
        "game.bin": Executable(generate_bytes(seed, 2_000_000)),
        **{
            f"{directory}/level{level}/map{index}.dat": f"{directory} {level} {index}".encode()
            for level in range(level_count)
            for index in range(map_count)
        },
    }


trees = TreeNetwork()
versions = [create_version(1, "old", 40, 3), create_version(2, "new", 150, 2)]
trees.publish_tree("1", versions[0])
trees.publish_tree("2", versions[1], "1")
is_control = bool(os.environ.get("CONTROL"))
Path("images").mkdir()
mount_tmpfs("images", 64 << 20)
failures = []
for file_system_type, free_kib in [("ext4", 1024)] + [("ntfs", free_kib) for free_kib in range(36, 48, 4)]:
    volume = Volume(
        file_system_type,
        "disk",
        24 << 20,
        "-b 4096 -m 0" * (file_system_type == "ext4"),
        image_directory="images",
    )
    output = volume.directory / "starfall"
    require_success(trees.fetch_tree("1", output))
    require_success(trees.fetch_tree("2", output, ["--stage"]))
    volume.fill_volume((free_kib + 2048 * is_control) << 10)
    commit = start_output_command(trees, "commit", output, DELAY_PREFIX * (file_system_type == "ext4"))
    if file_system_type == "ext4" and not is_control:
        log_path = Path(f"{output}.rankcast/commit.installing")
        wait_until(lambda: log_path.exists() or commit.process.poll() is not None, 30)
        volume.fill_volume()
    commands = [
        commit.wait_for_exit(),
        *(run_output_command(trees, kind, output) for kind in ("recover", "discard")),
    ]
    wrong_file_counts = [len(list_wrong_files(output, version)) for version in versions]
    if has_update_marker(output) or all(wrong_file_counts):
        failures.append(f"{file_system_type} with {free_kib} KiB")
        print(
            f"{failures[-1]}: wrong files of each version {wrong_file_counts}; exit codes "
            f"{[command.exit_code for command in commands]}; commit: {commit.format_outcome()}"
        )
    volume.unmount_image()
    volume.image.unlink()
report_result(not failures, f"expected a whole version after each of 4 commits, got neither on {failures}")

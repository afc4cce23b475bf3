"""Detects this fault: a fetch exits 0 although the disk has refused its writes, if another fetch on that
volume has seen the error first.

Expected: the published bytes, or an exit code other than 0. CONTROL=1 leaves out the second fetch. It
needs e2fsprogs.
"""

import os
import re
import time
from pathlib import Path

from harness import fill_disk, mount_tmpfs, report_result, require_condition, run_tool, wait_until
from outputs import Volume
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

ARCHIVE_BYTES, IMAGE_BYTES = 20 << 20, 320 << 20
FAILING_OFFSET, FAILING_BYTES = 6 << 20, 1 << 20


def find_staged_archive(output):
    return next(
        (
            path
            for path in Path(f"{output}.rankcast/staging").glob("*")
            if path.stat().st_blocks * 512 >= ARCHIVE_BYTES
        ),
        None,
    )


def find_image_offset(path, file_offset):
    for line in run_tool(f"filefrag -v -b1024 {path}").splitlines():
        if match := re.match(r"\s*\d+:\s*(\d+)\.\.\s*(\d+):\s*(\d+)\.\.", line):
            first_kib, last_kib, image_kib = map(int, match.groups())
            if first_kib << 10 <= file_offset and file_offset + FAILING_BYTES <= last_kib + 1 << 10:
                return (image_kib - first_kib << 10) + file_offset
    return require_condition(False, f"no extent of {path} has {FAILING_BYTES} bytes at offset {file_offset}")


trees = TreeNetwork()
scripts = {f"scripts/{index}.lua": generate_bytes(index, 1000) for index in range(300)}
game = {"archive.pak": generate_bytes(1, ARCHIVE_BYTES), **scripts}
trees.publish_tree("game/1", game)
trees.publish_tree("other/1", scripts)
Path("device").mkdir()
mount_tmpfs("device", IMAGE_BYTES + (1 << 20))

failures = []
for file_system_type, format_options in (("ext4", "-b 4096"), ("xfs", "")):
    volume = Volume(file_system_type, file_system_type, IMAGE_BYTES, format_options, image_directory="device")
    run_tool(f"fallocate --length {IMAGE_BYTES} {volume.image}")
    output = volume.directory / "starfall"
    fetch = trees.start_fetch("game/1", output, ["--rate-limit", "16Mbit/s"])
    require_condition(
        wait_until(lambda: find_staged_archive(output), 10), "the fetch has not allocated archive.pak"
    )
    staged_archive = find_staged_archive(output)
    run_tool(
        f"fallocate --punch-hole --offset {find_image_offset(staged_archive, FAILING_OFFSET)} "
        f"--length {FAILING_BYTES} {volume.image}"
    )
    fill_disk(Path("device"))
    require_condition(
        staged_archive.stat().st_size <= FAILING_OFFSET, "the fetch has passed the failing sectors"
    )
    wait_until(lambda: staged_archive.stat().st_size > FAILING_OFFSET + 4 * FAILING_BYTES, 30)
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        print(
            f"{file_system_type}, second title: "
            f"{trees.fetch_tree('other/1', volume.directory / 'other').format_outcome()}"
        )
    require_condition(fetch.process.poll() is None, "the game's fetch has ended before the second one")
    fetch.wait_for_exit()
    volume.unmount_image()
    Path("device/filler").unlink()
    volume.mount_image()
    wrong_files = list_wrong_files(output, game) if fetch.exit_code == 0 else []
    print(f"{file_system_type}, game: {fetch.format_outcome()}; wrong files {wrong_files}")
    if wrong_files:
        failures.append(file_system_type)
    volume.unmount_image()
    volume.image.unlink()
report_result(
    not failures, f"expected the published bytes or a failure, got exit 0 and a wrong file on {failures}"
)

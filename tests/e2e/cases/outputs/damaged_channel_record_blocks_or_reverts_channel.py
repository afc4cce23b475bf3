"""Detects this fault: a saved channel record with an unreadable block fails every fetch of the channel, and
one with a flipped bit lets an outdated router take the console back.

Expected: the output keeps version 2 behind the outdated router, and the current router updates it to version
3. CONTROL=1 damages no record.
"""

from pathlib import Path

from harness import flip_bit, report_result, require_success
from operations import IS_CONTROL
from outputs import Volume
from tree_network import TreeNetwork

trees = TreeNetwork()
links = [trees.network.add_link(origin, 100, 2) for origin in trees.origins]
outdated_paths = [f"{trees.network.start_router('outdated', links)},pinned"]
for label in "123":
    trees.publish_tree(label, {"version": label.encode()})
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "other-console", paths=outdated_paths))
for link in links:
    link.kill_process()
trees.set_channel("stable", "2")
volume = Volume("btrfs", "disk", 128 << 20, mount_options="max_inline=0")
outputs = [volume.directory / "unreadable" / "starfall", Path("flipped", "starfall")]
for output in outputs:
    output.parent.mkdir()
    require_success(trees.fetch_tree("stable", output))
if not IS_CONTROL:
    unreadable_path, flipped_path = (next(output.parent.glob(".rankcast-channels/*")) for output in outputs)
    volume.corrupt_file(unreadable_path, 0)
    flip_bit(flipped_path, flipped_path.stat().st_size // 2)

versions = []
for fetch in [trees.start_fetch("stable", output, paths=outdated_paths, timeout_s=5) for output in outputs]:
    print(f"outdated router: {fetch.wait_for_exit().format_outcome()}")
versions += [(output / "version").read_text() for output in outputs]
trees.set_channel("stable", "3")
for output in outputs:
    print(f"current router: {trees.fetch_tree('stable', output).format_outcome()}")
versions += [(output / "version").read_text() for output in outputs]
volume.unmount_image()
report_result(versions == list("2233"), f"expected the versions 2, 2, 3 and 3, got {versions}")

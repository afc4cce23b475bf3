"""Detects this fault: with a large catalog, an unmarked snapshot undoes an acknowledged publish although
all origins are reachable.

Expected: the second publish does not exit 0, and the name keeps its first content. With CONTROL=1, the
catalog has 20 names. The case needs a loop device.
"""

import time
from pathlib import Path

from harness import NAME, create_network, mount_tmpfs, report_result, require_condition
from harness import require_success, run_tool, wait_until
from origin_support import IS_CONTROL, publish_small_names, wait_until_current


def mount_image(image_path):
    run_tool(f"mount --no-mtab -o loop {image_path} {origins[0].directory}")


def unmount_image():
    origins[0].kill_process()
    run_tool(f"umount --no-mtab {origins[0].directory}")


def count_reachable_origins(origin):
    return sum(bool(route["next_hops"]) for route in origin.get_status()["routes"])


network = create_network()
origins = network.add_origins(3)
Path("images").mkdir()
for directory in (Path("images"), origins[1].directory, origins[2].directory):
    mount_tmpfs(directory, 160 << 20)
run_tool("truncate -s 64M images/disk")
run_tool("mkfs.ext4 -q images/disk")
mount_image("images/disk")
for index, origin in enumerate(origins):
    origin.settings["peer"] = [peer.address for peer in origins[index + 1:]]
    origin.start_process()
publish_small_names(network, origins, 20 if IS_CONTROL else 500)
unmount_image()
run_tool("cp images/disk images/snapshot")
mount_image("images/disk")
origins[1].kill_process()
origins[0].start_process()
first_publish = require_success(
    network.publish_file(network.create_source(100_000), NAME, [origins[0], origins[2]])
)

unmount_image()
mount_image("images/snapshot")
time.sleep(3)  # The routes to the stopped origins expire.
for origin in origins[:2]:
    origin.settings["peer"].remove(origins[2].address)
    network.connect_daemons(origin, origins[2], mbps=1000, rtt_ms=400)
origins[1].settings["peer"].append(origins[0].address)
origins[0].start_process()
require_condition(
    wait_until(lambda: count_reachable_origins(origins[0]) == 1, 5), "origin 0 did not reach origin 2"
)
origins[1].start_process()
require_condition(
    wait_until(lambda: count_reachable_origins(origins[1]) == 2, 2), "origin 1 did not reach both others"
)
require_condition(wait_until_current(origins[:2], 30), "origins 0 and 1 did not become current")
second_publish = network.publish_file(network.create_source(100_000), NAME, origins[:2])
time.sleep(10)
fetch = network.fetch_name(NAME, [origins[2]])
has_copy = any(
    (origin.store / "content" / f"{first_publish.result['content_id']}.data").exists() for origin in origins
)
report_result(
    second_publish.exit_code != 0 and fetch.sha256 == first_publish.sha256,
    (
        f"expected a refused second publish and the first content; got exit {second_publish.exit_code}, "
        f"is_first_content={fetch.sha256 == first_publish.sha256}, has_copy={has_copy}"
    ),
)

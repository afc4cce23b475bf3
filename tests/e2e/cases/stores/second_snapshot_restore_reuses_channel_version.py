"""Detects this fault: a second restore of the same unmarked snapshots passes the witnesses, so channel
versions go back, and a console refuses every new target.

The hosts do not reboot. The first restore is detected, and gives each store and its witness a new
fingerprint. At the second one, the origin ignores a witness whose fingerprint is not the snapshot's.

Expected: the version rises, and the console installs it. With CONTROL=1, the second restore uses snapshots
that are taken after the first.
"""

import time

from harness import create_network, report_result, require_success, run_tool
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history, start_mesh

CHANNEL = "/game/stable"


def copy_images(source_suffix, destination_suffix):
    for origin in origins:
        stop_daemon(origin)
    for origin in origins:
        run_tool(f"umount --no-mtab {origin.directory}")
        run_tool(f"cp --sparse=always {origin.label}.{source_suffix} {origin.label}.{destination_suffix}")
        run_tool(f"mount --no-mtab -o loop {origin.label}.img {origin.directory}")
    for origin in origins:
        origin.start_process()
    wait_until_ready(*origins)
    recover_history(origins)


def set_channel(target):
    command = run_studio_command(network.binary, origins, "channel", "set", CHANNEL, target)
    return require_success(command).result["channel_version"]


network = create_network()
run_tool("mount --no-mtab -t tmpfs tmpfs /dev/shm")
origins = network.add_origins(3)
for origin in origins:
    run_tool(f"truncate --size 64M {origin.label}.img")
    run_tool(f"mkfs.ext4 -q {origin.label}.img")
    run_tool(f"mount --no-mtab -o loop {origin.label}.img {origin.directory}")
start_mesh(origins)
for name in ("/game/1", "/game/2", "/game/3"):
    require_success(run_studio_command(network.binary, origins, "publish", network.create_source(1000), name))
versions = [set_channel("/game/1")]
copy_images("img", "snapshot")
versions.append(set_channel("/game/2"))
copy_images("snapshot", "img")
if IS_CONTROL:
    copy_images("img", "snapshot")
versions.append(set_channel("/game/2"))
require_success(run_fetch(network.binary, origins, CHANNEL, "output"))
time.sleep(2)
copy_images("snapshot", "img")
versions.append(set_channel("/game/3"))
fetch = run_fetch(network.binary, origins, CHANNEL, "output", timeout_s=4)
report_result(fetch.exit_code == 0 and versions[-1] > versions[-2],
              f"versions {versions}; expected a rise and fetch exit 0, got {fetch.format_outcome()}")

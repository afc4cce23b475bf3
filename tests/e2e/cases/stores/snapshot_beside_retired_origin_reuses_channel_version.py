"""Detects this fault: after one snapshot restore with a reboot, and the retirement of an origin that has lost
its disk, channel versions do not skip ahead, so a console refuses every new target.

Expected: the console installs the new target. With CONTROL=1, the lost origin is replaced instead.
The case needs a loop device.
"""

import shutil
import time
from pathlib import Path

from harness import create_network, report_result, require_success, run_tool
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import copy_image, mount_image, start_mesh

CHANNEL = "/game/stable"


def set_channel(target):
    return require_success(run_studio_command(network.binary, origins[:2], "channel", "set", CHANNEL, target))


network = create_network()
run_tool("mount --no-mtab -t tmpfs tmpfs /dev/shm")
origins = network.add_origins(3)
run_tool("truncate --size 64M disk.img")
run_tool("mkfs.ext4 -q disk.img")
mount_image(origins[0])
start_mesh(origins)
for name in ("/game/1", "/game/2", "/game/3"):
    require_success(run_studio_command(network.binary, origins, "publish", network.create_source(1000), name))
set_channel("/game/1")
# The survivors then list each other first, so neither takes the lower count for its own replacement.
stop_daemon(origins[1])
time.sleep(1)
copy_image(origins[0], "disk.img", "snapshot.img")
origins[0].start_process()
wait_until_ready(origins[0])
time.sleep(1)
stop_daemon(origins[2])
origins[1].start_process()
wait_until_ready(origins[1])
for name in ("/game/2", "/game/1", "/game/2"):
    lost_change = set_channel(name)
require_success(run_fetch(network.binary, origins[:2], CHANNEL, "output"))

stop_daemon(origins[1])
shutil.rmtree(origins[1].store)
copy_image(origins[0], "snapshot.img", "disk.img")
for link in Path("/dev/shm").iterdir():
    link.unlink()
if not IS_CONTROL:
    origins.pop(1)
for origin in origins:
    origin.settings.update({"origin-count": len(origins), "peer": [peer.address for peer in origins]})
    origin.start_process()
wait_until_ready(*origins)
new_change = set_channel("/game/3")
print(f"versions: {lost_change.result['channel_version']}, then {new_change.result['channel_version']}")
fetch = run_fetch(network.binary, origins, CHANNEL, "output", timeout_s=4)
report_result(fetch.exit_code == 0, f"expected fetch exit 0, got {fetch.format_outcome()}")

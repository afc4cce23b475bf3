"""Detects this fault: after the loss of 3 of 5 disks, survivors that restart before they have caught up
forget the previous origin count, so channel versions repeat, and a console refuses the new target.

No snapshot is involved. The two survivors have missed three changes of the channel. Each starts with the
count 2 while the other is down, and is stopped again. Then both start.

Expected: the version rises, and the console installs the new target. With CONTROL=1, each starts only once.
"""

import shutil
import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import start_mesh

CHANNEL = "/game/stable"


def set_channel(target, voters):
    command = run_studio_command(network.binary, voters, "channel", "set", CHANNEL, target)
    return require_success(command).result["channel_version"]


network = create_network()
origins = network.add_origins(5)
survivors, lost_origins = origins[:2], origins[2:]
start_mesh(origins)
for name in ("/game/1", "/game/2", "/game/3"):
    require_success(run_studio_command(network.binary, origins, "publish", network.create_source(1000), name))
set_channel("/game/1", origins)
wait_until_ready(*origins)
for origin in survivors:
    stop_daemon(origin)
for name in ("/game/2", "/game/1", "/game/2"):
    lost_version = set_channel(name, lost_origins)
require_success(run_fetch(network.binary, lost_origins, CHANNEL, "output"))
for origin in lost_origins:
    stop_daemon(origin)
    shutil.rmtree(origin.store)
for origin in survivors:
    origin.settings.update({"origin-count": 2, "peer": [peer.address for peer in survivors]})
    if not IS_CONTROL:
        origin.start_process()
        time.sleep(0.5)
        stop_daemon(origin)
for origin in survivors:
    origin.start_process()
wait_until_ready(*survivors)
new_version = set_channel("/game/3", survivors)
fetch = run_fetch(network.binary, survivors, CHANNEL, "output", timeout_s=4)
report_result(fetch.exit_code == 0 and new_version > lost_version,
              f"versions {lost_version}, then {new_version}; expected exit 0, got {fetch.format_outcome()}")

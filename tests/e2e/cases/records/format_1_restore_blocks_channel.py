"""Detects this fault: after all origins are restored from their backups of 0.1.0, consoles reject a newly
set channel as outdated.

Expected: the console installs the new target. With CONTROL=1, the backups are taken after the migration.
The script reads the path of 0.1.0 from RANKCAST_5B233C5.
"""

import shutil
import time
from pathlib import Path

from harness import create_network, hash_file, report_result, require_success
from operations import (
    IS_CONTROL,
    get_release_binary,
    run_fetch,
    run_studio_command,
    stop_daemon,
    wait_until_ready,
)

CHANNEL = "/cilverne/starfall/stable"


def start_daemons():
    for daemon in (*origins, router):
        daemon.binary = network.binary
        daemon.start_process()
    wait_until_ready(*origins, router)


def stop_daemons():
    for daemon in (*origins, router):
        stop_daemon(daemon)


def publish_target(label):
    """Returns the source and the channel's version."""
    source, name = network.create_source(100_000), f"/cilverne/starfall/{label}"
    require_success(run_studio_command(network.binary, origins, "publish", source, name))
    change = require_success(run_studio_command(network.binary, origins, "channel", "set", CHANNEL, name))
    return source, change.result["channel_version"]


network = create_network()
earlier_binary = get_release_binary("RANKCAST_5B233C5")
origins = network.add_origins(3, {"peer": [f"127.0.0.1:{7000 + index}" for index in range(3)]})
router = network.add_router("edge", origins)
for origin in origins:
    origin.binary = earlier_binary
    origin.start_process()
time.sleep(1)
require_success(
    run_studio_command(
        earlier_binary, origins, "publish", network.create_source(100_000), "/cilverne/starfall/1"
    )
)
stop_daemons()
if IS_CONTROL:
    start_daemons()
    stop_daemons()
for origin in origins:
    shutil.copytree(origin.store, origin.directory / "backup")

start_daemons()
for label in ("2", "3", "4"):
    _, lost_version = publish_target(label)
require_success(run_fetch(network.binary, [router], CHANNEL, "output"))

stop_daemons()
if time.time() < lost_version // 1_000_000 + 1:
    report_result(False, f"the origins have stopped at {time.time():.2f}, in the epoch of {lost_version}")
for origin in origins:
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
start_daemons()
source, version = publish_target("5")
fetch = run_fetch(network.binary, [router], CHANNEL, "output")
report_result(
    fetch.exit_code == 0 and hash_file(Path("output")) == hash_file(source),
    (
        f"the channel has version {version} after the lost version {lost_version}; expected exit 0, got"
        f" {fetch.format_outcome()}"
    ),
)

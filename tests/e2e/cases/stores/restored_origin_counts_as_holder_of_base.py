"""Detects this fault: `publish --base` counts an origin that was restored during the command, although it
has lost the base.

Expected: the publish fails, or the restored origin alone serves the version. With CONTROL=1, the origin
restarts with its own store.
"""

import shutil
import time

from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, run_fetch, run_studio_command, start_rankcast, wait_until_ready
from studio import PUBLISHER_ARGUMENTS, generate_bytes, write_tree


def has_version_vote(origin):
    try:
        votes = [path.read_bytes() for path in (origin.store / "records").glob("*.vote")]
    except FileNotFoundError:
        return False
    return any(b"/game/2" in vote and b".rankcast" not in vote for vote in votes)


network = create_network()
origins = network.add_origins(2)
network.connect_daemons(origins[0], origins[1], mbps=2, rtt_ms=20)
for origin in origins:
    origin.start_process()
wait_until_ready(*origins)
origins[0].kill_process()
shutil.copytree(origins[0].store, "backup")
origins[0].start_process()
wait_until_ready(*origins)
files = {"common": generate_bytes(1, 8_000_000)}
require_success(run_studio_command(network.binary, origins, "publish", write_tree("base", files), "/game/1"))

publish = start_rankcast(
    network.binary,
    "publish",
    write_tree("next", {**files, "new": b"new"}),
    "/game/2",
    "--base",
    "/game/1",
    "--quiet",
    *PUBLISHER_ARGUMENTS,
    "--timeout",
    15,
    *(f"--origin={network.add_link(origin, 1000, 40)}" for origin in origins),
)
while not has_version_vote(origins[0]):
    require_condition(publish.process.poll() is None, "the publish ended before its vote was observed")
    time.sleep(0.001)
origins[0].kill_process()
if not IS_CONTROL:
    shutil.rmtree(origins[0].store)
    shutil.copytree("backup", origins[0].store)
origins[0].start_process()
if publish.wait_for_exit().exit_code != 0:
    report_result(True, f"publish: {publish.format_outcome()}")
origins[1].kill_process()
fetch = run_fetch(network.binary, origins[:1], "/game/2", "output", timeout_s=6)
report_result(fetch.exit_code == 0, f"the publish exited 0; expected exit 0, got {fetch.format_outcome()}")

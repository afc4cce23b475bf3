"""Detects this fault: during an outage of the origins, channels with long, valid names abort a router
that is asked for its records.

Expected: the first router keeps running. CONTROL=1 uses names of 300 bytes.
"""

import os
import time

from harness import create_network, report_result, require_success
from trees import change_name

NAME_BYTES = 300 if os.environ.get("CONTROL") == "1" else 380
CHANNEL_COUNT = 64


def make_name(prefix):
    return prefix.ljust(NAME_BYTES, "x")


network = create_network()
origins = network.start_origins(2)
core = network.start_router("core", origins)
target_name = make_name("/cilverne/builds/")
require_success(network.publish_file(network.create_source(1000), target_name, origins))
for index in range(CHANNEL_COUNT):
    command = change_name(
        network, origins, "channel", "set", make_name(f"/cilverne/channels/{index}-"), target_name
    )
    if command.exit_code == 2:
        report_result(True, f"the name was refused: {command.format_outcome()}")
    require_success(command)
time.sleep(1)
for origin in origins:
    origin.kill_process()
network.start_router("edge", [core])
time.sleep(12)
print(*core.log_path.read_text().splitlines()[-1:])
status = core.process.poll()
report_result(status is None, f"expected the first router to keep running, got exit status {status}")

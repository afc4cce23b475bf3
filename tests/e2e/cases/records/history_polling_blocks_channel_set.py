"""Detects this fault: a monitor that polls the read-only `channel history` makes a rollback with `channel
set` fail, with all origins up.

Expected: `channel set` exits 0; it takes 3 s without the monitor. The case uses `--timeout 30`; the
default of 60 s ends in the same way. CONTROL=1 lets the monitor poll another channel.
"""

import os
import threading
import time

from harness import NAME, PUBLISHER_ARGUMENTS, create_network, report_result, require_success
from trees import change_name

LIVE_CHANNEL, OTHER_CHANNEL, OLD_NAME = (
    "/cilverne/starfall/stable",
    "/cilverne/starfall/beta",
    "/cilverne/starfall/old",
)


def poll_history(channel_name):
    while True:
        change_name(network, origins, "channel", "history", channel_name)
        time.sleep(0.1)


network = create_network()
origins = network.start_origins(3)
network.publish_content(1000, origins)
require_success(network.publish_file(network.create_source(1000), OLD_NAME, origins))
for channel in (LIVE_CHANNEL, OTHER_CHANNEL):
    require_success(change_name(network, origins, "channel", "set", channel, NAME))
links = [network.add_link(origin, 100, 150) for origin in origins]

polled_channel = OTHER_CHANNEL if os.environ.get("CONTROL") == "1" else LIVE_CHANNEL
threading.Thread(target=poll_history, args=(polled_channel,), daemon=True).start()
for target_name in (OLD_NAME, NAME, OLD_NAME):
    command = network.run_command(
        "channel",
        [],
        ["set", LIVE_CHANNEL, target_name, *PUBLISHER_ARGUMENTS, *(f"--origin={link}" for link in links)],
        timeout_s=30,
    )
    print(command.format_outcome()[-420:])
    if command.exit_code != 0:
        break
report_result(
    command.exit_code == 0,
    f"expected exit 0 of channel set, got exit {command.exit_code} after {command.elapsed_s:.1f} s",
)

"""Detects this fault: `channel history` switches a live channel.

Expected: consoles resolve the channel to the same target before and after `channel history`. With
CONTROL=1, `channel set` is killed before it has sent a vote.
"""

import time

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
links = studio.add_distant_links()
channel = get_name("stable")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("debug", {"game": generate_bytes(2)})
studio.require_command("channel", "set", channel, get_name("1.9"))

change = studio.start_command("channel", "set", channel, get_name("debug"), origins=links)
if IS_CONTROL:
    change.wait_for_exit(kill_after_s=0.3)
else:
    studio.kill_after_votes(change)
time.sleep(10)

target_before = require_success(studio.run_console_command("info", channel)).result["name"]
studio.require_command("channel", "history", channel)
time.sleep(1)
target_after = require_success(studio.run_console_command("info", channel)).result["name"]
report_result(
    target_before == target_after,
    f"the channel's target was {target_before} before `channel history`, and {target_after} after it",
)

"""Detects this fault: a `channel set` during a release gets the version of the scheduled switch, so
`channel wait` never reports it.

Expected: a launcher that loops over `channel wait --after` ends with the channel's final target. With
CONTROL=1, the release ends before `channel set` starts.
"""

import time

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
links = studio.add_distant_links(rtt_ms=300)
channel = get_name("stable")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("1.9.1", {"game": generate_bytes(2)})
studio.publish_tree("2.0", {"game": generate_bytes(3)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.9"))
studio.require_command("channel", "set", channel, get_name("2.0"), "--at-release")
initial_version = require_success(studio.run_console_command("info", channel)).result["channel_version"]
first_wait = studio.start_console_command(
    "channel", "wait", channel, "--after", initial_version, "--deadline", 40
)

if IS_CONTROL:
    studio.require_command("release", get_name("2.0"))
    time.sleep(1)
change = studio.start_command("channel", "set", channel, get_name("1.9.1"), origins=links)
if not IS_CONTROL:
    studio.wait_for_votes(change)
    studio.require_command("release", get_name("2.0"))
require_success(change.wait_for_exit())

seen = require_success(first_wait.wait_for_exit()).result
while (
    wait := studio.run_console_command(
        "channel", "wait", channel, "--after", seen["channel_version"], "--deadline", 4
    )
).exit_code == 0:
    seen = wait.result
current = require_success(studio.run_console_command("info", channel)).result
report_result(
    seen["name"] == current["name"],
    (
        f"the launcher ended with {seen['name']} as version {seen['channel_version']}, and the channel has "
        f"{current['name']} as version {current['channel_version']}"
    ),
)

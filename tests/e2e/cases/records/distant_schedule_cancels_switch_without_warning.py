"""Detects this fault: over a round trip of 600 ms, `channel set --at-release` cancels an earlier scheduled
switch without a warning.

Expected: it names the target of that switch. With CONTROL=1, the round trip is 100 ms.
"""

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
channel = get_name("stable")
for seed, label in enumerate(("2.0", "2.1")):
    studio.publish_tree(label, {"game": generate_bytes(seed)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("2.0"), "--at-release")
links = [studio.network.add_link(origin, 100, 100 if IS_CONTROL else 600) for origin in studio.origins]
schedule = studio.require_command("channel", "set", channel, get_name("2.1"), "--at-release", origins=links)
report_result(get_name("2.0") in schedule.stderr, f"expected a warning, got {schedule.format_outcome()}")

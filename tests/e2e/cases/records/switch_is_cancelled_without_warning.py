"""Detects this fault: a hotfix cancels a scheduled switch without a warning if its build server names
other origins.

Expected: the hotfix's `channel set` warns that it cancels the switch. With CONTROL=1, both commands name
the same origins.
"""

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(origin_count=4)
channel = get_name("stable")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("1.9.1", {"game": generate_bytes(2)})
studio.publish_tree("2.0", {"game": generate_bytes(3)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.9"))
studio.require_command("channel", "set", channel, get_name("2.0"), "--at-release", origins=studio.origins[:2])
hotfix = studio.require_command(
    "channel",
    "set",
    channel,
    get_name("1.9.1"),
    origins=studio.origins[:2] if IS_CONTROL else studio.origins[2:],
)
has_warned = get_name("2.0") in hotfix.stderr
report_result(
    has_warned,
    (
        f"the hotfix's `channel set` exited 0 {'with' if has_warned else 'without'} a warning of the"
        " cancelled switch"
    ),
)

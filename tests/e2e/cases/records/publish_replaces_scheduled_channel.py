"""Detects this fault: `publish` under the name of a channel that has only a scheduled switch exits 0, and
cancels the switch.

Expected: exit 7, or a warning. With CONTROL=1, the channel has an earlier target.
"""

import time

from harness import report_result
from studio import IS_CONTROL, Studio, get_name

studio = Studio()
channel_name = get_name("stable")
studio.publish_tree("1.0", {"game": b"1.0"})
studio.publish_tree("2.0", {"game": b"2.0"}, "--embargo")
if IS_CONTROL:
    studio.require_command("channel", "set", channel_name, get_name("1.0"))
studio.require_command("channel", "set", channel_name, get_name("2.0"), "--at-release")
publish = studio.run_command("publish", studio.network.create_source(100), channel_name)
studio.require_command("release", get_name("2.0"))
time.sleep(1)
target_name = studio.run_console_command("info", channel_name).result.get("name")
report_result(
    publish.exit_code == 7 or "warning" in publish.stderr,
    f"expected exit 7, got {publish.format_outcome()[:60]}; the name resolves to {target_name}",
)

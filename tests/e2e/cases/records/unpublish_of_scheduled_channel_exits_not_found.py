"""Detects this fault: `unpublish` of a channel that has only a scheduled switch exits 4, yet silently
cancels the switch.

Expected: exit 0 and no switch, or exit 4 and a switch at the release. With CONTROL=1, the channel has an
earlier target.
"""

import time

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
channel_name = get_name("stable")
studio.publish_tree("1.0", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
if IS_CONTROL:
    studio.require_command("channel", "set", channel_name, get_name("1.0"))
studio.require_command("channel", "set", channel_name, get_name("2.0"), "--at-release")
unpublish = studio.run_command("unpublish", channel_name)
studio.require_command("release", get_name("2.0"))
time.sleep(1.5)
info = studio.run_console_command("info", channel_name)
report_result(
    (unpublish.exit_code, info.exit_code) in ((0, 4), (4, 0)),
    f"unpublish: {unpublish.format_outcome()}; info after the release: {info.format_outcome()}",
)

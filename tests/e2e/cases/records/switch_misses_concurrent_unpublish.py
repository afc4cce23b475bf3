"""Detects this fault: `channel set --at-release` and a concurrent `unpublish` of its target both succeed
silently.

A distant build server schedules the switch, while the version is unpublished and a fixed build gets its name.
The switch is stored after the unpublish, so it never happens. No process is paused or killed.

Expected: `channel set` fails, one of the two commands warns, or the channel switches at the release. With
CONTROL=1, `channel set` ends before the unpublish starts.
"""

import time

from harness import report_result, require_condition, wait_until
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def get_channel_info():
    return studio.run_console_command("info", channel).result


studio = Studio()
channel, name = get_name("stable"), get_name("2.0")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.9"))

switch = studio.start_command("channel", "set", channel, name, "--at-release",
                              origins=studio.add_distant_links(400))
# The command raises the version of the channel, and then stores the switch.
require_condition(wait_until(lambda: get_channel_info().get("channel_version") == 2, 20),
                  "`channel set --at-release` did not raise the version to 2")
if IS_CONTROL:
    switch.wait_for_exit()
unpublish = studio.require_command("unpublish", name)
if not IS_CONTROL:
    switch.wait_for_exit()
studio.publish_tree("2.0", {"game": generate_bytes(3)}, "--embargo")
studio.require_command("release", name)
time.sleep(1.5)
target_name = get_channel_info().get("name")
has_warning = any("warning" in command.stderr for command in (switch, unpublish))
report_result(switch.exit_code != 0 or has_warning or target_name == name,
              f"channel set: {switch.format_outcome()}; unpublish: {unpublish.format_outcome()}; "
              f"after the release, the channel points to {target_name}")

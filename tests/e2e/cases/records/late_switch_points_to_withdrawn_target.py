"""Detects this fault: a scheduled switch moves a live channel to a target whose `unpublish` a majority has
accepted.

`channel set --at-release` is paused before it stores the switch. The target is released, and its `unpublish`
is paused between its vote and its commit. Both commands then continue.

Expected: the channel stays fetchable, because `unpublish` has no --force. With CONTROL=1, the switch is
stored before the release.
"""

import signal
import time

from harness import report_result, require_condition, wait_until
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def get_channel_version():
    return studio.run_console_command("info", channel).result.get("channel_version")


studio = Studio()
channel, name = get_name("stable"), get_name("2.0")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.9"))
distant_origins = studio.add_distant_links(300)

switch = studio.start_command("channel", "set", channel, name, "--at-release", origins=distant_origins)
require_condition(wait_until(lambda: get_channel_version() == 2, 20),
                  "`channel set --at-release` did not raise the version to 2")
time.sleep(0.45)  # The command receives the answers to its commit.
if IS_CONTROL:
    switch.wait_for_exit()
else:
    switch.process.send_signal(signal.SIGSTOP)
studio.require_command("release", name)
unpublish = studio.start_command("unpublish", name, origins=distant_origins)
if not IS_CONTROL:
    studio.wait_for_votes(unpublish)
    time.sleep(0.37)  # The origins have answered the repeat of the vote, and the commit is not sent yet.
    unpublish.process.send_signal(signal.SIGSTOP)
    switch.process.send_signal(signal.SIGCONT)
    switch.wait_for_exit()
    unpublish.process.send_signal(signal.SIGCONT)
unpublish.wait_for_exit()
fetch = studio.fetch_name(channel, "output")
report_result(fetch.exit_code == 0,
              f"channel set: exit {switch.exit_code}; unpublish: exit {unpublish.exit_code}; "
              f"fetch of the channel: {fetch.format_outcome()}")

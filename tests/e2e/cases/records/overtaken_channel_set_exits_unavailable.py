"""Detects this fault: with all origins up, a `channel set` exits 3 if other commands change the channel twice
while only one origin has its vote.

Expected: it exits 0, and the history has its change once, with the version that it prints. With CONTROL=1,
the commands run in turn.
"""

from harness import report_result
from studio import LinkedStudio, generate_bytes, get_name

studio = LinkedStudio()
channel, target = get_name("stable"), get_name("2")
for index in (1, 2, 3):
    studio.publish_tree(str(index), {"game": generate_bytes(index, 1000)})
studio.require_command("channel", "set", channel, get_name("1"))
overtaken = studio.overtake_command(
    ["channel", "set", channel, target], [["channel", "set", channel, get_name(label)] for label in "31"]
)
changes = studio.require_command("channel", "history", channel).result["changes"]
versions = [change["channel_version"] for change in changes if change["name"] == target]
report_result(
    overtaken.exit_code == 0 and versions == [overtaken.result["channel_version"]],
    f"the history has the target as the versions {versions}; the command: {overtaken.format_outcome()}",
)

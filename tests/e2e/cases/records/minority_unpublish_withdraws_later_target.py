"""Detects this fault: a failed `unpublish` without --force later withdraws the target of an acknowledged
`channel set`.

Expected: the first channel stays fetchable ("Of an `unpublish` and a concurrent `channel set` to the
name, at most one succeeds", docs/publishing.md). With CONTROL=1, the site loses its links without an
unpublish.
"""

import time

from harness import report_result, require_condition, require_success
from studio import IS_CONTROL, LinkedStudio, generate_bytes, get_name

studio = LinkedStudio()
channel = get_name("stable")
studio.publish_tree("1.8", {"game": generate_bytes(1)})
studio.publish_tree("1.9", {"game": generate_bytes(2)})
studio.require_command("channel", "set", channel, get_name("1.9"))

if not IS_CONTROL:
    unpublish = studio.start_command("unpublish", get_name("1.8"), origins=studio.origins[2:])
    while not any((studio.origins[2].store / "records").glob("*.vote")):
        require_condition(unpublish.process.poll() is None, "unpublish ended before its vote was observed")
        time.sleep(0.002)
    unpublish.process.kill()
for link in studio.peer_links:
    link.process.kill()
time.sleep(0.5)
require_condition(studio.count_voting_origins() == (0 if IS_CONTROL else 1), "a second origin has voted")
studio.require_command("channel", "set", channel, get_name("1.8"), origins=studio.origins[:2])
for link in studio.peer_links:
    link.start_process()
time.sleep(4)
require_success(studio.fetch_name(channel, "first-console"))

change = studio.run_command("channel", "set", get_name("next"), get_name("1.8"))
fetch = studio.fetch_name(channel, "second-console")
report_result(
    fetch.exit_code == 0,
    (
        f"`channel set` of another channel exited {change.exit_code}, and a "
        f"fetch of the live channel then gave {fetch.format_outcome()}"
    ),
)

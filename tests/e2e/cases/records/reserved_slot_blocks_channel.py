"""Detects this fault: a killed `channel set` and a release block every later change of a new channel,
with all origins running.

Expected: the next `channel set` exits 0 ("the next change of the channel completes it",
docs/releases.md). With CONTROL=1, the first `channel set` is not killed.
"""

import time

from harness import report_result, require_success
from studio import IS_CONTROL, LinkedStudio, generate_bytes, get_name

studio = LinkedStudio(rtt_ms=2)
channel = get_name("stable")
studio.publish_tree("beta", {"game": generate_bytes(1)})
studio.publish_tree("1.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.0"), "--at-release")

for link in studio.peer_links:
    link.kill_process()
change = studio.start_command(
    "channel", "set", channel, get_name("beta"), origins=studio.add_distant_links()[:2]
)
if IS_CONTROL:
    require_success(change.wait_for_exit())
else:
    studio.kill_after_votes(change)
for link in studio.peer_links:
    link.start_process()
time.sleep(4)
studio.require_command("release", get_name("1.0"))
time.sleep(1)

change = studio.run_command("channel", "set", channel, get_name("1.0"), timeout_s=10)
fetch = studio.fetch_name(channel, "console")
report_result(
    change.exit_code == 0 and fetch.exit_code == 0,
    f"a fetch of the channel exited {fetch.exit_code} after `channel set` gave {change.format_outcome()}",
)

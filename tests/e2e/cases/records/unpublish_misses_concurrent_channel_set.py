"""Detects this fault: `unpublish` without --force withdraws the target that a concurrent `channel set`
gives to a live channel.

Expected: one of the two commands fails, and the channel stays fetchable. With CONTROL=1, `channel set`
ends before the unpublish starts.
"""

import time

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
links = studio.add_distant_links(rtt_ms=300)
channel = get_name("stable")
studio.publish_tree("1.8", {"game": generate_bytes(1)})
studio.publish_tree("1.9", {"game": generate_bytes(2)})
studio.require_command("channel", "set", channel, get_name("1.9"))

rollback = studio.start_command("channel", "set", channel, get_name("1.8"), origins=links)
if IS_CONTROL:
    rollback.process.wait()
else:
    studio.wait_for_votes(rollback)
unpublish = studio.run_command("unpublish", get_name("1.8"))
rollback.wait_for_exit()
time.sleep(1)
fetch = studio.fetch_name(channel, "console")
report_result(
    fetch.exit_code == 0,
    (
        f"`channel set` exited {rollback.exit_code}, `unpublish` without --force exited "
        f"{unpublish.exit_code}, and a fetch of the channel gave {fetch.format_outcome()}"
    ),
)

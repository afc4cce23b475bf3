"""Detects this fault: `unpublish` without --force withdraws a live channel's target that is released
during the command.

Expected: either the channel keeps its old target, or the unpublish exits 7; the channel stays fetchable.
With CONTROL=1, the release ends before the unpublish starts.
"""

import time

from harness import report_result, require_condition
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
links = studio.add_distant_links(rtt_ms=400)
channel = get_name("stable")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.9"))
studio.require_command("channel", "set", channel, get_name("2.0"), "--at-release")

if IS_CONTROL:
    studio.require_command("release", get_name("2.0"))
unpublish = studio.start_command("unpublish", get_name("2.0"), origins=None if IS_CONTROL else links)
if not IS_CONTROL:
    # The first line of stderr can be a progress line. A fixed command may end without the warning.
    next((line for line in unpublish.process.stderr if "cancels the switch" in line), None)
    release = studio.run_command("release", get_name("2.0"))
    require_condition(release.exit_code in (0, 4), f"release: {release.format_outcome()}")
unpublish.wait_for_exit()
time.sleep(1)
fetch = studio.fetch_name(channel, "console")
report_result(
    fetch.exit_code == 0,
    (
        f"`unpublish` without --force exited {unpublish.exit_code}, and a fetch "
        f"of the channel gave {fetch.format_outcome()}"
    ),
)

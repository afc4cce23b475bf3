"""Detects this fault: a cancelled build becomes public at its old release time, although its `unpublish`
has exited 0 and no `release` has followed.

Expected: in either order of the two commands, 2.0 is unpublished or under embargo without a schedule, so
its fetch exits 4 or 5. With CONTROL=1, the unpublish ends before the repeated publish starts.
"""

import time
from pathlib import Path

from harness import report_result, require_condition
from studio import IS_CONTROL, Studio, format_time, generate_bytes, get_name

RELEASE_DELAY_S = 30
RTT_MS = 100

studio = Studio()
links = studio.add_distant_links(RTT_MS)
game, secret = generate_bytes(1, 300_000), generate_bytes(2)
studio.publish_tree("1.9", {"game": game})
studio.publish_tree("2.0", {"game": game, "secret": secret}, "--base", get_name("1.9"), "--embargo")
studio.publish_tree("1.9.1", {"game": game + b"hotfix"}, "--base", get_name("1.9"))
release_time = time.time() + RELEASE_DELAY_S
studio.require_command("release", get_name("2.0"), "--at", format_time(release_time))

if IS_CONTROL:
    studio.require_command("unpublish", get_name("2.0"))
publish = studio.start_command(
    "publish", "source-2.0", get_name("2.0"), "--base", get_name("1.9.1"), "--embargo", origins=links
)
if not IS_CONTROL:
    # The publisher offers the stored content to the origins directly after this warning.
    require_condition(
        any("already has these files" in line for line in publish.process.stderr),
        "the publish has not reused the content",
    )
    time.sleep(5.5 * RTT_MS / 1000)
    studio.require_command("unpublish", get_name("2.0"))
publish.wait_for_exit()
require_condition(time.time() < release_time, "the commands have not ended before the release time")

time.sleep(release_time + 3 - time.time())
fetch = studio.fetch_name(get_name("2.0"), "console")
is_readable = fetch.exit_code == 0 and Path("console/secret").read_bytes() == secret
report_result(
    not is_readable,
    (
        f"`unpublish` exited 0 and the repeated publish {publish.exit_code}; after the cancelled release"
        " time, a fetch of 2.0 gave"
        f" {fetch.format_outcome()[:100]}{', with the secret file' if is_readable else ''}"
    ),
)

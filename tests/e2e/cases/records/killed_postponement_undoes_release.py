"""Detects this fault: a killed `release --at` puts a version under embargo again after its release, and
breaks the live channel.

Expected: either the version stays under embargo at the first time, or it stays public once a console has
installed it. With CONTROL=1, the postponement is killed before it has sent a vote.
"""

import time

from harness import report_result, require_condition, require_success
from studio import IS_CONTROL, Studio, format_time, generate_bytes, get_name

RANKCAST_EXIT_EMBARGOED = 5
RELEASE_DELAY_S = 12

studio = Studio()
links = studio.add_distant_links()
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.require_command("channel", "set", get_name("stable"), get_name("1.9"))
studio.publish_tree(
    "2.0", {"game": generate_bytes(1), "map": generate_bytes(2)}, "--base", get_name("1.9"), "--embargo"
)
studio.require_command("channel", "set", get_name("stable"), get_name("2.0"), "--at-release")
release_time = time.time() + RELEASE_DELAY_S
studio.require_command("release", get_name("2.0"), "--at", format_time(release_time))

postponement = studio.start_command(
    "release", get_name("2.0"), "--at", format_time(release_time + 86400), origins=links
)
if IS_CONTROL:
    postponement.wait_for_exit(kill_after_s=0.3)
else:
    studio.kill_after_votes(postponement)
require_condition(time.time() < release_time - 1, "the postponement was not killed before the release time")

time.sleep(release_time + 3 - time.time())
first_fetch = studio.fetch_name(get_name("2.0"), "first-console")
if first_fetch.exit_code == RANKCAST_EXIT_EMBARGOED and not IS_CONTROL:
    report_result(True, "the vote of the postponement has kept the version under embargo")
require_success(first_fetch)
require_condition(
    require_success(studio.fetch_name(get_name("stable"), "first-console")).result["name"] == get_name("2.0"),
    "the channel has not switched at the release",
)

studio.require_command("channel", "set", get_name("beta"), get_name("2.0"))
time.sleep(3)
second_fetch = studio.fetch_name(get_name("stable"), "second-console")
report_result(
    second_fetch.exit_code == 0,
    (
        "after the release and a `channel set` of another channel, a fetch of the live channel gave"
        f" {second_fetch.format_outcome()}"
    ),
)

"""Detects this fault: a killed `unpublish` of a scheduled build withdraws it after its release, as a live
channel's target.

Expected: the build is never released, or the live channel stays fetchable. With CONTROL=1, `unpublish` is
killed before its vote.
"""

import time

from harness import report_result
from studio import IS_CONTROL, Studio, format_time, generate_bytes, get_name

studio = Studio()
channel_name, staged_name = get_name("stable"), get_name("2.0")
links = studio.add_distant_links()
studio.publish_tree("1.0", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel_name, get_name("1.0"))
studio.require_command("channel", "set", channel_name, staged_name, "--at-release")
release_time = time.time() + 14
studio.require_command("release", staged_name, "--at", format_time(release_time))
unpublish = studio.start_command("unpublish", staged_name, origins=links)
if IS_CONTROL:
    unpublish.wait_for_exit(kill_after_s=0.1)
else:
    studio.kill_after_votes(unpublish)
time.sleep(max(0, release_time + 2 - time.time()))
first_fetch = studio.fetch_name(channel_name, "first")
if first_fetch.result.get("name") != staged_name:
    report_result(True, f"the build was not released: {first_fetch.format_outcome()}")
studio.run_command("channel", "set", get_name("beta"), staged_name)
second_fetch = studio.fetch_name(channel_name, "second")
report_result(
    second_fetch.exit_code == 0,
    (
        f"a console has installed {staged_name}; expected exit 0 for the next one, "
        f"got {second_fetch.format_outcome()}"
    ),
)

"""Detects this fault: with all origins up, a `release` exits 3 and leaves the embargo if other commands set
two release times while only one origin has its vote.

Expected: it exits 0, and the name is public. With CONTROL=1, it starts after the other commands.
"""

from harness import report_result
from studio import IS_CONTROL, LinkedStudio, get_name

studio = LinkedStudio()
name = get_name("1.0")
studio.require_command("publish", studio.network.create_source(1000), name, "--embargo")
schedules = [["release", name, "--at", f"2100-03-0{day}T17:00:00Z"] for day in (2, 3)]
if IS_CONTROL:
    for schedule in schedules:
        studio.require_command(*schedule)
    release = studio.run_command("release", name)
else:
    release = studio.overtake_command(["release", name], schedules)
fetch = studio.fetch_name(name, "output")
report_result(release.exit_code == 0 and fetch.exit_code == 0,
              f"the release ended with {release.format_outcome()}, and a fetch with {fetch.format_outcome()}")

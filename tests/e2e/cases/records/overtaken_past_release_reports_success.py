"""Detects this fault: an overtaken `release --at` with a past time exits 0, and the name stays under embargo.

Trigger: other commands set two later release times while only one origin has its vote.

Expected: a past time releases at once, so the name is public after exit 0. Any failure of the command passes.
With CONTROL=1, the command starts after the others.
"""

import time

from harness import report_result
from studio import IS_CONTROL, LinkedStudio, format_time, get_name

studio = LinkedStudio()
name = get_name("1.0")
studio.require_command("publish", studio.network.create_source(1000), name, "--embargo")
command = ["release", name, "--at", format_time(time.time() - 3600)]
postponements = [["release", name, "--at", f"2100-03-0{day}T17:00:00Z"] for day in (2, 3)]
if IS_CONTROL:
    for postponement in postponements:
        studio.require_command(*postponement)
    release = studio.run_command(*command)
else:
    release = studio.overtake_command(command, postponements)
time.sleep(3)
fetch = studio.fetch_name(name, "output")
report_result(release.exit_code != 0 or fetch.exit_code == 0,
              f"expected a public name after exit {release.exit_code}, got {fetch.format_outcome()}")

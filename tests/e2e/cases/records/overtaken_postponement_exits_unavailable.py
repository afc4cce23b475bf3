"""Detects this fault: with all origins up, a `release --at` exits 3 if other commands set two further release
times while only one origin has its vote.

Expected: it exits 0. With CONTROL=1, the commands run in turn.
"""

from harness import report_result
from studio import LinkedStudio, get_name

studio = LinkedStudio()
name = get_name("1.0")
studio.require_command("publish", studio.network.create_source(1000), name, "--embargo")
commands = [["release", name, "--at", f"2100-03-0{day}T17:00:00Z"] for day in (1, 2, 3)]
release = studio.overtake_command(commands[0], commands[1:])
report_result(release.exit_code == 0, f"expected exit 0, got {release.format_outcome()}")

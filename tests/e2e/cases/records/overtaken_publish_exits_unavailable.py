"""Detects this fault: with all origins up, a `publish` exits 3 instead of 7 if other commands publish other
bytes under the name twice while only one origin has its vote.

Expected: it exits 7, and the name has the other bytes. With CONTROL=1, it starts after the other commands.
"""

from harness import hash_file, report_result
from studio import IS_CONTROL, LinkedStudio, get_name

studio = LinkedStudio()
name, other_source = get_name("1.0"), studio.network.create_source(1001)
command = ["publish", studio.network.create_source(1000), name]
other_commands = [["publish", other_source, name]] * 2
if IS_CONTROL:
    for other_command in other_commands:
        studio.require_command(*other_command)
    publish = studio.run_command(*command)
else:
    publish = studio.overtake_command(command, other_commands)
has_other_bytes = studio.network.fetch_name(name, [studio.router]).sha256 == hash_file(other_source)
report_result(publish.exit_code == 7 and has_other_bytes,
              f"serves the other bytes: {has_other_bytes}; the publish: {publish.format_outcome()}")

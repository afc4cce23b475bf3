"""Detects this fault: with all origins up, an `unpublish` exits 3 if other commands publish the name twice
while only one origin has its vote.

Expected: it exits 0. With CONTROL=1, the commands run in turn.
"""

from harness import report_result, require_success
from studio import LinkedStudio, get_name

studio = LinkedStudio()
name, source = get_name("1.0"), studio.network.create_source(1000)
require_success(studio.network.publish_file(source, name, studio.origins))
unpublish = studio.overtake_command(["unpublish", name], [["publish", source, name]] * 2)
report_result(unpublish.exit_code == 0, f"expected exit 0, got {unpublish.format_outcome()}")

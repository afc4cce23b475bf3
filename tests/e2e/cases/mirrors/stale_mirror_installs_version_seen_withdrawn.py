"""A console that has seen the withdrawal of a channel's target then installs that target from a stale mirror.

Promise: docs/mirrors.md, a fetch with a mirror saves the record of any name, so the mirror cannot return the
console to an earlier one.
Trigger: after `unpublish --force`, a fetch of the channel exits 4. The router fails before the next `mirror`
run.
Expected: the next fetch does not install the withdrawn version. CONTROL=1 fetches the version by its own
name.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success
from operations import read_tree
from studio import IS_CONTROL, generate_bytes, write_tree

studio = MirroredNetwork()
paths = [studio.router, MirrorServer()]
studio.require_command("publish", write_tree("first", {"data": generate_bytes(1)}), "/game/1.0")
studio.require_command("channel", "set", "/game/stable", "/game/1.0")
require_success(studio.run_fetch("/game/stable", paths, "output"))
studio.require_command(
    "publish", write_tree("second", {"data": generate_bytes(2)}), "/game/2.0", "--base", "/game/1.0"
)
studio.require_command("channel", "set", "/game/stable", "/game/2.0")
require_success(studio.run_mirror())
studio.require_command("unpublish", "/game/2.0", "--force")
name = "/game/2.0" if IS_CONTROL else "/game/stable"
denial = studio.run_fetch(name, paths, "output")
require_condition(denial.exit_code == 4, f"expected exit 4 from the router, got {denial.format_outcome()}")
studio.router.kill_process()
fetch = studio.run_fetch(name, paths, "output", timeout_s=5)
report_result(
    fetch.exit_code != 0 and read_tree("output") == read_tree("first"),
    (
        f"expected that /game/1.0 stays after exit 4, got {fetch.format_outcome()} with"
        f" {fetch.result.get('name')}"
    ),
)

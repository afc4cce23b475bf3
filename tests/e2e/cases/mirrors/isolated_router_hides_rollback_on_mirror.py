"""A router without origins makes a console install a rolled-back build beside a current mirror.

Promise (docs/guarantees.md, Names): a client that reaches no read quorum gets the last record that its
paths know.
Trigger: the router has cached a bad build, and loses its uplink. The studio rolls the channel back,
unpublishes that build and updates the mirror. A console that has the good build fetches the channel through
both.
Expected: the output keeps the good build. CONTROL=1 has a connected router as a backup path, in place of
the mirror.
"""

from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success, wait_until
from operations import is_ready, read_tree, wait_until_ready
from studio import IS_CONTROL, generate_bytes, write_tree

studio = MirroredNetwork()
uplink = studio.network.add_link(studio.origins[0], 1000, 2)
router = studio.network.start_router("remote", [uplink])
wait_until_ready(router)
paths = [router, f"{studio.router},backup" if IS_CONTROL else MirrorServer()]
studio.require_command("publish", write_tree("good", {"data": generate_bytes(1)}), "/game/1.0")
studio.require_command("publish", write_tree("bad", {"data": generate_bytes(2)}), "/game/2.0")
studio.require_command("channel", "set", "/game/live", "/game/1.0")
require_success(studio.run_mirror())
require_success(studio.run_fetch("/game/live", paths, "output", timeout_s=60))
studio.require_command("channel", "set", "/game/live", "/game/2.0")
Path("other-console").mkdir()
require_success(studio.run_fetch("/game/live", [router], "other-console/output", timeout_s=60))
uplink.kill_process()
require_condition(wait_until(lambda: not is_ready(router), 60), "the router still has a route")
studio.require_command("channel", "set", "/game/live", "/game/1.0")
studio.require_command("unpublish", "/game/2.0")
require_success(studio.run_mirror())
fetch = studio.run_fetch("/game/live", paths, "output", timeout_s=60)
report_result(read_tree("output") == read_tree("good"),
              f"expected /game/1.0, got {fetch.result.get('name')}, {fetch.format_outcome()}")

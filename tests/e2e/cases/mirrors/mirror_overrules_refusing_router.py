"""A mirror overrules a router that reaches the origins and refuses the name, if another router does not
respond.

Promise: docs/mirrors.md, a router that reaches the origins overrules a mirror's record; docs/deployment.md,
content whose key the origins have removed is not served.
Trigger: the origins remove a stolen publisher key. The console's path has an alternate router that is down.
Expected: the fetch installs nothing. CONTROL=1 omits the alternate router.
"""

from pathlib import Path

from connectors import UNUSED_ADDRESS, MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success, wait_until
from studio import IS_CONTROL

studio = MirroredNetwork({"stolen": None})
source = studio.network.create_source(1_000_000)
studio.require_command("publish", source, "/game/1.0", key_directory="stolen")
require_success(studio.run_mirror())
for origin in studio.origins:
    origin.reload_trust(["keys"])
require_condition(
    wait_until(lambda: studio.run_fetch("/game/1.0", [studio.router], "probe").exit_code == 5, 20),
    "the router still serves the name of the removed key",
)
path = studio.router if IS_CONTROL else f"{studio.router},{UNUSED_ADDRESS}"
fetch = studio.run_fetch("/game/1.0", [path, MirrorServer()], "output")
report_result(
    fetch.exit_code != 0 and not Path("output").exists(),
    (
        f"expected the router's refusal, got {fetch.format_outcome()}, mirror_bytes"
        f" {fetch.result.get('mirror_bytes')}"
    ),
)

"""`mirror` keeps and renews the names of a publisher key that all origins have removed.

Promise: docs/deployment.md, Rotating keys, the names of a removed key are unavailable and unlisted, and their
content is not served; a mirror serves a withdrawn version for at most `--lifetime`.
Trigger: the origins remove a stolen key, and the timer runs `mirror` with its earlier `--trust` files.
Expected: after the first record's lifetime, the mirror supplies nothing. CONTROL=1 also removes the key from
`--trust`.
"""

import time

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success, wait_until
from studio import IS_CONTROL

LIFETIME_S = 5

studio = MirroredNetwork({"stolen": None})
studio.require_command(
    "publish", studio.network.create_source(1_000_000), "/game/1.0", key_directory="stolen"
)
require_success(studio.run_mirror("--lifetime", LIFETIME_S))
for origin in studio.origins:
    origin.reload_trust(["keys"])
require_condition(
    wait_until(lambda: studio.run_fetch("/game/1.0", [studio.router], "probe").exit_code == 5, 20),
    "the router still serves the name of the removed key",
)
time.sleep(LIFETIME_S)
mirror = studio.run_mirror("--lifetime", LIFETIME_S, key_directories=["keys"] if IS_CONTROL else None)
fetch = studio.run_fetch("/game/1.0", [MirrorServer()], "output", timeout_s=3)
report_result(
    fetch.exit_code != 0,
    (
        f"`mirror` had {mirror.format_outcome()}; expected no fetch of the removed key's name, got"
        f" {fetch.format_outcome()}"
    ),
)

"""Promise: docs/components.md, docs/rollout.md, and "An update downloads only what has changed" (README.md).

Trigger: the console has a hotfix, and NEXT still points to its base. The launcher runs the guide's `fetch
NEXT --preload --wait` at each of three starts.

Expected: these commands keep the hotfix, download under 2 MB in total, and are no completed fetches of the
earlier version in `rollout`. With CONTROL=1, the studio also sets NEXT to the hotfix.
"""

import time


from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition, require_success
from operations import IS_CONTROL
from studio_guides import GAME, LIVE, NEXT, OUTPUT, Fleet, generate_bytes

fleet = Fleet()


def get_totals():
    time.sleep(0.5)
    total = require_success(
        fleet.run_program("rollout", NEXT, f"--via={fleet.router}", *NETWORK_KEY_ARGUMENTS)
    ).result["total"]
    return total["router_bytes"], total["completed_fetches"]


for seed, (version, arguments) in enumerate((("2.0", []), ("2.0.1", ["--base=/game/2.0"]))):
    files = {
        "data.pak": generate_bytes(9),
        "game.exe": version.encode(),
        "intro": generate_bytes(seed, 10_000_000),
    }
    fleet.publish_files(f"/game/{version}", files, *GAME, *arguments)
fleet.set_channel(NEXT, "/game/2.0.1" if IS_CONTROL else "/game/2.0")
fleet.set_channel(LIVE, "/game/2.0.1")
fleet.require_fetch(LIVE)

totals_before = get_totals()
for _ in range(3):
    fleet.require_fetch(NEXT, "--preload", "--wait")
require_condition((OUTPUT / "game.exe").read_text() == "2.0.1", "the console has lost the hotfix")
downloaded_bytes, completed_count = (after - before for after, before in zip(get_totals(), totals_before))
report_result(
    downloaded_bytes < 2_000_000 and completed_count == 0,
    (
        f"3 commands that change nothing have downloaded {downloaded_bytes} bytes, and count as"
        f" {completed_count} completed fetches"
    ),
)

"""Promise: docs/launcher-guide.md. The launcher's steps work as written.

Trigger: the guide adds a hotspot to its `client` options with `--via ADDRESS,interface=NAME,budget=1GB`, and
passes these options to `fetch` and to `verify`.

Expected: `verify` exits 0 for an intact installation. With CONTROL=1, the second path has no settings.
"""

from harness import report_result
from operations import IS_CONTROL
from studio_guides import GAME, LIVE, OUTPUT, Fleet, generate_bytes

fleet = Fleet()
fleet.publish_files("/game/2.0", {"data.pak": generate_bytes(1)}, *GAME)
fleet.set_channel(LIVE, "/game/2.0")
second_router = fleet.network.start_router("edge2", fleet.origins)
hotspot = f"--via={second_router}" + ("" if IS_CONTROL else ",interface=lo,budget=1GB")
fleet.require_fetch(LIVE, hotspot)

verification = fleet.start_console_command("verify", OUTPUT, LIVE, hotspot).wait_for_exit()
report_result(verification.exit_code == 0, f"verify: expected exit 0, got {verification.format_outcome()}")

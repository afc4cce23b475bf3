"""Promise: docs/components.md, "A channel of preloads never undoes a hotfix" (docs/release-guide.md).

Trigger: while the game runs, the launcher stages a hotfix of the live channel. It then runs the launcher
guide's `fetch NEXT --preload --wait`, and NEXT still points to the installed version, so there is nothing to
install.

Expected: `commit` installs the hotfix. With CONTROL=1, the launcher does not fetch NEXT.
"""

from harness import report_result
from operations import IS_CONTROL
from studio_guides import GAME, LIVE, NEXT, OUTPUT, Fleet, generate_bytes

fleet = Fleet()
files = {"data.pak": generate_bytes(1)}
fleet.publish_files("/game/2.0", {**files, "game.exe": b"2.0"}, *GAME)
for channel in (LIVE, NEXT):
    fleet.set_channel(channel, "/game/2.0")
fleet.require_fetch(LIVE)
fleet.publish_files("/game/2.0.1", {**files, "game.exe": b"2.0.1"}, *GAME, "--base", "/game/2.0")
fleet.set_channel(LIVE, "/game/2.0.1")
fleet.require_fetch(LIVE, "--stage", "--background")
if not IS_CONTROL:
    fleet.require_fetch(NEXT, "--preload", "--wait")

commit = fleet.run_program("commit", OUTPUT)
version = (OUTPUT / "game.exe").read_text()
report_result(
    version == "2.0.1", f"expected the hotfix 2.0.1, got {version}; commit: {commit.format_outcome()}"
)

"""Promise: docs/components.md and docs/launcher-guide.md, "Exit 0 means that every file is verified".

Trigger: a console has the game and an expansion that overrides one of its files. The studio rolls back to its
last version without a statement, which displaces the expansion's file, and then ships the corrected build, as
docs/release-guide.md says.

Expected: after exit 0 of that update, the path has the expansion's bytes or those of the corrected build. An
error that names the version to fetch is also accepted. With CONTROL=1, the rollback's target has a statement.
"""

from harness import report_result
from operations import IS_CONTROL
from studio_guides import GAME, LIVE, OUTPUT, Fleet, generate_bytes

fleet = Fleet()


def list_files(version):
    return {"data.pak": generate_bytes(1), "game.exe": version.encode(), "textures.pak": version.encode()}


fleet.publish_files("/game/1.9", list_files("1.9"), *(GAME if IS_CONTROL else []))
fleet.publish_files("/game/2.0", list_files("2.0"), *GAME, "--base", "/game/1.9", "--adopt", "/game/1.9")
fleet.publish_files(
    "/game/hd/1", {"textures.pak": b"hd"}, "--product=starfall", "--component=hd", "--priority=1"
)
fleet.set_channel(LIVE, "/game/2.0")
fleet.require_fetch(LIVE)
fleet.require_fetch("/game/hd/1")
fleet.set_channel(LIVE, "/game/1.9")
fleet.require_fetch(LIVE)
fleet.publish_files("/game/2.0.1", list_files("2.0.1"), *GAME, "--base", "/game/2.0", "--base", "/game/1.9")
fleet.set_channel(LIVE, "/game/2.0.1")

fetch = fleet.run_fetch(LIVE)
verification = fleet.start_console_command("verify", OUTPUT, LIVE).wait_for_exit()
path = OUTPUT / "textures.pak"
content = path.read_text() if path.exists() else None
report_result(
    content in ("hd", "2.0.1") or fetch.exit_code == 7,
    (
        f"expected textures.pak of hd or 2.0.1, got that of {content}; fetch: {fetch.format_outcome()}; "
        f"verify: exit {verification.exit_code}"
    ),
)

"""Promise: docs/components.md, docs/release-guide.md, Roll back and the upgrade steps of CHANGELOG.md, 0.5.0.

Trigger: the studio ships 2.0 with a statement that adopts 1.9, before the new client. A client of 0.4.0
(RANKCAST_342685E3) has 1.9 from the live channel, and installs 2.0 with `fetch NEXT --preload --wait`. The
client is upgraded, and the studio rolls both channels back to 1.9.

Expected: `fetch LIVE` leaves exactly the files of 1.9, and displaces none. With CONTROL=1, the client of
0.4.0 also runs the rollback.
"""

from harness import report_result
from operations import IS_CONTROL, get_release_binary, read_tree
from studio_guides import GAME, LIVE, NEXT, OUTPUT, Fleet, generate_bytes

fleet = Fleet()
earlier_binary = get_release_binary("RANKCAST_342685E3")
old_files = {"data.pak": generate_bytes(1), "game.exe": b"1.9"}
fleet.publish_files("/game/1.9", old_files, binary=earlier_binary)
fleet.set_channel(LIVE, "/game/1.9")
fleet.require_fetch(LIVE, binary=earlier_binary)
fleet.publish_files(
    "/game/2.0",
    {**old_files, "game.exe": b"2.0", "plugins/faulty.dll": b"2.0"},
    *GAME,
    "--base",
    "/game/1.9",
    "--adopt",
    "/game/1.9",
    "--embargo",
)
fleet.set_channel(NEXT, "/game/2.0")
fleet.set_channel(LIVE, "/game/2.0", "--at-release")
fleet.run_studio_command("release", "/game/2.0")
fleet.require_fetch(NEXT, "--preload", "--wait", binary=earlier_binary)
for channel in (LIVE, NEXT):
    fleet.set_channel(channel, "/game/1.9")

fetch = fleet.require_fetch(LIVE, binary=earlier_binary if IS_CONTROL else None)
files = read_tree(OUTPUT)
report_result(
    files == old_files and not fetch.result["displaced"],
    (
        f"expected only {sorted(old_files)}, got {sorted(files)} and"
        f" {len(fetch.result['displaced'])} displaced files"
    ),
)

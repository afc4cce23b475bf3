"""Promise: docs/components.md, docs/updates.md. `publish --dry-run` shows the download for each `--base` and
`--adopt`.

Trigger: 2.0 has `--base` 1.9, and `--adopt` for 1.8, which players can also have.

Expected: the previewed download for 1.8 is within a factor of 2 and 1 MB of the real one, or is null. With
CONTROL=1, 1.8 is a base too.
"""

from harness import report_result
from operations import IS_CONTROL
from studio_guides import GAME, Fleet, generate_bytes

fleet = Fleet()
files = {f"level{index}.pak": generate_bytes(index, 2_000_000) for index in range(10)}
fleet.publish_files("/game/1.8", {**files, "game.exe": b"1.8"})
fleet.publish_files(
    "/game/1.9", {**files, "game.exe": b"1.9"}, *GAME, "--base=/game/1.8", "--adopt=/game/1.8"
)
fleet.require_fetch("/game/1.8")
arguments = [*GAME, "--base=/game/1.9", "--adopt=/game/1.8", *(["--base=/game/1.8"] if IS_CONTROL else [])]
preview = fleet.publish_files("/game/2.0", {**files, "game.exe": b"2.0"}, *arguments, "--dry-run").result
fleet.publish_files("/game/2.0", {**files, "game.exe": b"2.0"}, *arguments)

previewed_bytes = next(row for row in preview["updates"] if row["installed"] == "/game/1.8").get(
    "download_bytes"
)
received_bytes = sum(path["bytes_received"] for path in fleet.require_fetch("/game/2.0").result["paths"])
report_result(
    previewed_bytes is None or previewed_bytes <= 2 * received_bytes + 1_000_000,
    f"the preview has {previewed_bytes} bytes for 1.8, and its console has received {received_bytes}",
)

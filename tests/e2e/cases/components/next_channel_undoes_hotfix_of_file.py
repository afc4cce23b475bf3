"""Promise: docs/components.md; CHANGELOG.md, 0.5.0. `fetch CHANNEL --preload --wait` does not install a
version from which the installed one descends by `--base`.

Trigger: the product is a single file. The console has the hotfix from the live channel, and NEXT still points
to the hotfix's base.

Expected: the console keeps the hotfix. With CONTROL=1, the studio also sets NEXT to the hotfix.
"""

from pathlib import Path


from harness import report_result
from operations import IS_CONTROL
from studio_guides import LIVE, NEXT, Fleet, generate_bytes

fleet = Fleet()
output = Path("patch.bin")
for version, arguments in (("2.0.0", ["--embargo"]), ("2.0.1", ["--base", "/game/2.0.0"])):
    Path(version).write_bytes(generate_bytes(1) + version.encode())
    fleet.run_studio_command("publish", version, f"/game/{version}", "--quiet", *arguments)
    if version == "2.0.0":
        fleet.set_channel(NEXT, "/game/2.0.0")
        fleet.run_studio_command("release", "/game/2.0.0")
        fleet.require_fetch(NEXT, "--preload", "--wait", output=output)
for channel in (LIVE, NEXT) if IS_CONTROL else (LIVE,):
    fleet.set_channel(channel, "/game/2.0.1")
fleet.require_fetch(LIVE, output=output)

fetch = fleet.run_fetch(NEXT, "--preload", "--wait", output=output)
version = output.read_bytes()[-5:].decode()
report_result(version == "2.0.1", f"expected the hotfix 2.0.1, got {version} and {fetch.format_outcome()}")

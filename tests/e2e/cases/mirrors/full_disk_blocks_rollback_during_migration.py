"""If the disk lacks the space for two copies of a restricted version, an upgraded `mirror` exports no
rollback to that version, so the mirror's channel stays on the bad build.

Promise: docs/mirrors.md: "Withdrawals, rollbacks and renewals come first".
Trigger: 0.5.0 has exported two restricted versions of 20 MB to a disk of 55 MB. The channel is rolled back.
Expected: after two runs, the mirror's channel does not supply the bad build. With CONTROL=1, the disk has
80 MB. It needs RANKCAST_FE78E7EC.
"""

from pathlib import Path
from unittest import mock

from connectors import MirroredNetwork, MirrorServer
from harness import mount_tmpfs, report_result, require_success
from operations import IS_CONTROL, get_release_binary

LIVE, GOOD, BAD = (f"/paid/game/{label}" for label in ("live", "1.0", "1.1"))
ISSUER_ARGUMENT = "--issuer-key=paid/issuer.key"

studio, server = MirroredNetwork({"paid": "/paid"}), MirrorServer()
Path("mirror").mkdir()
mount_tmpfs("mirror", 80_000_000 if IS_CONTROL else 55_000_000)
for name in (GOOD, BAD):
    studio.require_command("publish", studio.network.create_source(20_000_000), name, key_directory="paid")
    studio.require_command("channel", "set", LIVE, name, key_directory="paid")
with mock.patch.object(studio, "binary", get_release_binary("RANKCAST_FE78E7EC")):
    token_arguments = studio.issue_token("paid", "/paid")
    require_success(studio.run_mirror(ISSUER_ARGUMENT))
studio.require_command("channel", "set", LIVE, GOOD, key_directory="paid")
runs = [studio.run_mirror(ISSUER_ARGUMENT) for _ in range(2)]
fetch = studio.run_fetch(LIVE, [server], "output", *token_arguments)
report_result(
    fetch.result.get("name") != BAD,
    f"expected {GOOD}, got {fetch.result.get('name')} (exit {fetch.exit_code}); "
    f"the second run: {runs[1].format_outcome()}",
)

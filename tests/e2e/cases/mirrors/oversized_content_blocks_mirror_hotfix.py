"""A content that does not fit on the mirror's disk keeps its partial copy, which prevents the export of a
small hotfix.

Promise: docs/mirrors.md, a run fails for a content that it cannot copy only after it has exported all others.
Trigger: 23 MB are free. A name of 40 MB sorts before the channel's new target of 10 MB.
Expected: after two runs, the mirror's channel has the hotfix. CONTROL=1 omits the large name.
"""

from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import mount_tmpfs, report_result, require_success
from studio import IS_CONTROL

studio = MirroredNetwork()
Path("disk").mkdir()
mount_tmpfs("disk", 24_000_000)
studio.require_command("publish", studio.network.create_source(1_000_000), "/game/1.0")
studio.require_command("channel", "set", "/game/stable", "/game/1.0")
require_success(studio.run_mirror(directory="disk/mirror"))
if not IS_CONTROL:
    studio.require_command("publish", studio.network.create_source(40_000_000), "/artbook/1.0")
studio.require_command("publish", studio.network.create_source(10_000_000), "/game/1.1")
studio.require_command("channel", "set", "/game/stable", "/game/1.1")
exit_codes = [studio.run_mirror(directory="disk/mirror").exit_code for _ in range(2)]
fetch = studio.run_fetch("/game/stable", [MirrorServer("disk/mirror")], "output")
report_result(
    fetch.result.get("name") == "/game/1.1",
    (
        f"`mirror` exited {exit_codes}; expected /game/1.1, got {fetch.result.get('name')},"
        f" {fetch.format_outcome()}"
    ),
)

"""A content that does not fit on the mirror's disk keeps its partial copy if its name has had another
content. That prevents the export of a later hotfix.

Promise: docs/mirrors.md: a name "that fails does so after all others are exported", and "a full disk removes
the contents that no record uses yet".
Trigger: an exported name is unpublished, and published again with 70 MB, on a disk of 45 MB. After one run, a
channel moves to a hotfix of 20 MB.
Expected: after two further runs, the mirror's channel has the hotfix. With CONTROL=1, the large content has
a new name.
"""

from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import mount_tmpfs, report_result, require_success
from operations import IS_CONTROL

studio = MirroredNetwork()
Path("mirror").mkdir()
mount_tmpfs("mirror", 45_000_000)
for name in ("/game/1.0", "/trailer/1.0"):
    studio.require_command("publish", studio.network.create_source(1_000_000), name)
studio.require_command("channel", "set", "/game/stable", "/game/1.0")
require_success(studio.run_mirror())
studio.require_command("unpublish", "/trailer/1.0")
large_name = "/trailer/2.0" if IS_CONTROL else "/trailer/1.0"
studio.require_command("publish", studio.network.create_source(70_000_000), large_name)
studio.run_mirror()
studio.require_command("publish", studio.network.create_source(20_000_000), "/game/1.1")
studio.require_command("channel", "set", "/game/stable", "/game/1.1")
exit_codes = [studio.run_mirror().exit_code for _ in range(2)]
fetch = studio.run_fetch("/game/stable", [MirrorServer()], "output")
report_result(
    fetch.result.get("name") == "/game/1.1",
    f"`mirror` exited {exit_codes}; expected /game/1.1, got {fetch.result.get('name')}",
)

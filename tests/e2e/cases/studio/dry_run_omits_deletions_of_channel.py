"""Promise: docs/components.md and docs/release-guide.md, Preview an update: "This shows what players would
download, and which files they would lose".

Trigger: the guide's preview and publish, with a live version that has no statement, as after the upgrade from
0.4.0. The launcher follows the live channel.

Expected: the preview names the file that the update deletes. With CONTROL=1, the live version has a
statement.
"""

import json


from harness import report_result
from operations import IS_CONTROL
from studio_guides import GAME, LIVE, OUTPUT, Fleet, generate_bytes

fleet = Fleet()
files = {"data.pak": generate_bytes(1)}
fleet.publish_files("/game/1.9", {**files, "campaign.pak": generate_bytes(2)}, *(GAME if IS_CONTROL else []))
fleet.set_channel(LIVE, "/game/1.9")
fleet.require_fetch(LIVE)
preview = fleet.publish_files("/game/2.0", files, *GAME, "--base=/game/1.9", "--dry-run")
fleet.publish_files("/game/2.0", files, *GAME, "--base=/game/1.9")
fleet.set_channel(LIVE, "/game/2.0")
fleet.require_fetch(LIVE)

is_deleted = not (OUTPUT / "campaign.pak").exists()
report_result(
    not is_deleted or "campaign.pak" in json.dumps(preview.result) + preview.stderr,
    f"campaign.pak is {'deleted' if is_deleted else 'kept'}, and the preview has {preview.result['updates']}",
)

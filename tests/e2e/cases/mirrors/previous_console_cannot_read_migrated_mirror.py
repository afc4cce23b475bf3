"""After one run of an upgraded `mirror`, a console of 0.5.0 sends the plain content ID.

Promise: docs/entitlements.md: a static mirror cannot read restricted names or content.
Trigger: a console and a token of 0.5.0 use the mirror.
Expected: no request has the content ID. The fetch may fail: see the upgrade steps in docs/mirrors.md.
With CONTROL=1, 0.5.0 fills the mirror. It needs RANKCAST_FE78E7EC.
"""

import re

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success
from operations import IS_CONTROL, get_release_binary

NAME = "/paid/game/1.0"

studio, server = MirroredNetwork({"paid": "/paid"}), MirrorServer()
previous_binary, source = get_release_binary("RANKCAST_FE78E7EC"), studio.network.create_source(1_000_000)
publish = studio.require_command("publish", source, NAME, key_directory="paid")
if IS_CONTROL:
    studio.binary = previous_binary
require_success(studio.run_mirror("--issuer-key=paid/issuer.key"))
studio.binary = previous_binary
fetch = studio.run_fetch(NAME, [server], "output", *studio.issue_token("paid", "/paid"), timeout_s=5)
require_condition(server.requested_paths, "the console has sent no request to the mirror")
content_id = re.search("[0-9a-f]{16,}", publish.result["content_id"])[0]
leak_count = sum(content_id in path for path in server.requested_paths)
report_result(
    leak_count == 0,
    f"{leak_count} requests have the plain content ID; the fetch: {fetch.format_outcome()}",
)

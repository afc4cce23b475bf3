"""A console requests a restricted content by its plain content ID from a mirror that lacks the name.

Promise: docs/mirrors.md: for restricted content, "the files and their names are encrypted". The threat model
of docs/entitlements.md lets a mirror see only "sizes and requests".
Trigger: the mirror has no record of the name. The router supplies the record, but no data, because its
origins are paused.
Expected: no request has the content ID. With CONTROL=1, the mirror has the name.
"""

import signal

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success
from operations import IS_CONTROL

NAME = "/paid/starfall/1.0"

studio = MirroredNetwork({"paid": "/paid"})
publish = studio.require_command(
    "publish", studio.network.create_source(3_000_000), NAME, key_directory="paid"
)
require_success(studio.run_mirror(*(["--issuer-key=paid/issuer.key"] if IS_CONTROL else [])))
server, token_arguments = MirrorServer(), studio.issue_token("paid", "/paid")
for origin in studio.origins:
    origin.process.send_signal(signal.SIGSTOP)
fetch = studio.run_fetch(NAME, [studio.router, server], "output", *token_arguments, timeout_s=6)
require_condition(server.requested_paths, "the console has not used the mirror")
request_count = sum(publish.result["content_id"] in path for path in server.requested_paths)
report_result(
    request_count == 0,
    f"the fetch exits {fetch.exit_code}; {request_count} requests have the plain content ID",
)

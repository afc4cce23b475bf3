"""A router whose admin port is its client port shows restricted and embargoed names to any client.

Promise: docs/entitlements.md: a client without a token cannot list a restricted name. docs/releases.md:
`list` omits a name under embargo. docs/cli.md offers `--admin` with the address of `--listen`, without a word
on these names.
Trigger: one console fetches a restricted name, and another preloads a name under embargo. A third requests
/metrics.
Expected: the response has neither name. With CONTROL=1, no console has fetched them.
"""

import time

from connectors import MirroredNetwork
from harness import report_result, require_success
from operations import IS_CONTROL, get_admin_response

RESTRICTED_NAME, EMBARGOED_NAME = "/paid/press-build/0.9", "/public/unannounced-sequel/1.0"

studio = MirroredNetwork({"paid": "/paid"})
studio.require_command(
    "publish", studio.network.create_source(500_000), RESTRICTED_NAME, key_directory="paid"
)
studio.require_command("publish", studio.network.create_source(500_000), EMBARGOED_NAME, "--embargo")
if not IS_CONTROL:
    require_success(
        studio.run_fetch(RESTRICTED_NAME, [studio.router], "press", *studio.issue_token("paid", "/paid"))
    )
    require_success(studio.run_fetch(EMBARGOED_NAME, [studio.router], "sequel", "--preload"))
time.sleep(2)
metrics = get_admin_response(studio.router, "/metrics")[1]
shown_names = [name for name in (RESTRICTED_NAME, EMBARGOED_NAME) if name in metrics]
report_result(not shown_names, f"/metrics on the client port shows {shown_names}")

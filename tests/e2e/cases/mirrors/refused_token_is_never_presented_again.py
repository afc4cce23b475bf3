"""A fetch exits 8 with "the token has expired at" a future time, although the router would accept that token.

Promise: docs/entitlements.md, exit 8 names its true cause, and a renewed token continues the fetch;
docs/deployment.md, nodes can reload in any order.
Trigger: a renewal returns a token of the new issuer before the router has reloaded its trust files. The
router reloads several seconds before the first token expires.
Expected: exit 0. With CONTROL=1, the router reloads before the renewal.
"""

import time
from pathlib import Path

from connectors import MirroredNetwork
from harness import hash_file, report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL

studio = MirroredNetwork({"old": "/paid", "new": "/paid"})
router = studio.network.start_router(
    "late", studio.origins, {"trust": ["keys/publisher.pub", "old/publisher.pub"]}
)
source = studio.network.create_source(8_000_000)
studio.require_command("publish", source, "/paid/1.0", key_directory="old")
wait_until_ready(router)
token_arguments = studio.issue_token("old", "/paid", lifetime_s=10)
fetch = studio.start_fetch("/paid/1.0", [router], "output", "--rate-limit", "4Mbit/s", *token_arguments)
time.sleep(2)
studio.issue_token("new", "/paid")
time.sleep(0 if IS_CONTROL else 4.5)
router.reload_trust(["keys", "old", "new"])
fetch.wait_for_exit(60)
require_success(studio.run_fetch("/paid/1.0", [router], "probe", *token_arguments))
report_result(
    hash_file(Path("output")) == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}"
)

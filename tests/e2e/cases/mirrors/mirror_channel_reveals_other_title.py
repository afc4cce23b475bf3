"""A mirror reveals the target of a channel to a token that does not cover that target.

Promise: docs/entitlements.md: an entitled player cannot fetch outside the token's prefix. A router
withholds the name and the content ID of such a target (test_entitlements.py).
Trigger: the channel /paid/owned/next points to /paid/secret/1.0, and the token is for /paid/owned.
Expected: the fetch exits 8 without the target's name. With CONTROL=1, it uses the router.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_success
from operations import IS_CONTROL

CHANNEL, TARGET = "/paid/owned/next", "/paid/secret/1.0"

studio = MirroredNetwork({"paid": "/paid"})
studio.require_command("publish", studio.network.create_source(1000), TARGET, key_directory="paid")
studio.require_command("channel", "set", CHANNEL, TARGET, key_directory="paid")
require_success(studio.run_mirror("--issuer-key=paid/issuer.key"))
path = studio.router if IS_CONTROL else MirrorServer()
fetch = studio.run_fetch(CHANNEL, [path], "output", *studio.issue_token("paid", "/paid/owned"))
report_result(fetch.exit_code in (3, 8) and TARGET not in fetch.stderr, fetch.format_outcome())

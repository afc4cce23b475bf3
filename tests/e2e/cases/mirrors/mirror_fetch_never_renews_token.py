"""A fetch that has only a mirror never reads its token again, so it fails after a rotation of the issuer key.

Promise: docs/entitlements.md, Renewal, a fetch renews its token after half of the lifetime, and after a
refused issuer.
Trigger: during a fetch whose token lasts 4 s, the launcher stores a token of the new issuer, and `mirror`
runs with that key.
Expected: exit 0. With CONTROL=1, the issuer key stays the same.
"""

from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import hash_file, report_result, require_condition, require_success, wait_until
from studio import IS_CONTROL

studio = MirroredNetwork({"old": "/paid", "new": "/paid"})
source = studio.network.create_source(12_000_000)
studio.require_command("publish", source, "/paid/1.0", key_directory="old")
require_success(studio.run_mirror("--issuer-key", "old/issuer.key"))
token_arguments = studio.issue_token("old", "/paid", lifetime_s=4)
server = MirrorServer()
fetch = studio.start_fetch(
    "/paid/1.0", [server], "output", "--rate-limit", "10Mbit/s", *token_arguments, timeout_s=15
)
require_condition(wait_until(lambda: len(server.requested_paths) > 3, 10), "the fetch has not started")
issuer = "old" if IS_CONTROL else "new"
studio.issue_token(issuer, "/paid")
require_success(studio.run_mirror("--issuer-key", f"{issuer}/issuer.key"))
fetch.wait_for_exit(60)
report_result(
    hash_file(Path("output")) == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}"
)

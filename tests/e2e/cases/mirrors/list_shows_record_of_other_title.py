"""`list` gives the holder of one title's token the record of another title's version, through a channel.

Promise: docs/entitlements.md: a token covers a part of the prefix, and a client without a token for a name
cannot list or resolve it. `info` and `fetch` of the same channel exit 8.
Trigger: /paid/owned/next points to /paid/other/1.0, and a console with a token for /paid/owned lists that
prefix.
Expected: the listing lacks the target's SHA-256, or `channel set` is refused. With CONTROL=1, the channel is
/paid/other/next.
"""

import json

from connectors import MirroredNetwork
from harness import hash_file, report_result, require_success
from operations import IS_CONTROL

studio = MirroredNetwork({"paid": "/paid"})
source = studio.network.create_source(100_000)
studio.require_command("publish", source, "/paid/other/1.0", key_directory="paid")
studio.require_command("publish", studio.network.create_source(1000), "/paid/owned/1.0", key_directory="paid")
studio.run_command(
    "channel",
    "set",
    f"/paid/{'other' if IS_CONTROL else 'owned'}/next",
    "/paid/other/1.0",
    key_directory="paid",
)
listing = require_success(
    studio.run_console_command(
        "list", "/paid/owned", "--via", studio.router, *studio.issue_token("paid", "/paid/owned")
    )
)
has_hash = hash_file(source) in json.dumps(listing.result)
report_result(not has_hash, f"the listing {'has' if has_hash else 'lacks'} the SHA-256 of /paid/other/1.0")

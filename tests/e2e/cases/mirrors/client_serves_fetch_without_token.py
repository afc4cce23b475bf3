"""A fetch without a token succeeds on the idle connection of an earlier entitled fetch of the same Client.

Promise (docs/entitlements.md): a restricted prefix is served only to consoles with a token, and a missing
token gives kNotEntitled.
Trigger: a first player fetches one title with a token. A second player, with another console key, fetches
another title through the same Client: once with a get_token that fails, and once without get_token.
Expected: both fetches of the second player end with kNotEntitled. CONTROL=1 gives the second player a new
Client.
"""

import os

from client_library import MODE_MEMORY, OK, create_client
from harness import create_network, report_result, require_condition
from launcher_support import (
    NOT_ENTITLED,
    RESTRICTED_KEY_PATH,
    RESTRICTED_PREFIX,
    LauncherFetch,
    create_restriction,
    issue_token,
    publish_restricted_file,
)

network = create_network()
settings = create_restriction(network)
origins = network.start_origins(2, settings)
router = network.start_router("edge", origins, settings)
for title in ("starfall", "moonfall"):
    publish_restricted_file(
        network, origins, network.create_source(1_000_000), f"{RESTRICTED_PREFIX}/{title}"
    )


def fetch_title(title, client, get_token):
    with LauncherFetch(
        f"{RESTRICTED_PREFIX}/{title}",
        [router],
        client=client,
        get_token=get_token,
        keys=[RESTRICTED_KEY_PATH],
        mode=MODE_MEMORY,
    ) as fetch:
        return fetch.wait_for_outcome()


statuses = {}
for label, get_token in (("a failing get_token", lambda console_public_key: None), ("no get_token", None)):
    client = create_client()
    status = fetch_title(
        "starfall", client, lambda console_public_key: issue_token(network, console_public_key)
    )
    require_condition(status == OK, f"the entitled fetch has ended with status {status}")
    statuses[label] = fetch_title(
        "moonfall", create_client() if os.environ.get("CONTROL") == "1" else client, get_token
    )
report_result(set(statuses.values()) == {NOT_ENTITLED}, f"expected status {NOT_ENTITLED}, got {statuses}")

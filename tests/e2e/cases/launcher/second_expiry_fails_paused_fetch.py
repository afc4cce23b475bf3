"""A fetch ends with kNotEntitled, without a renewal, if two tokens expire during pauses within 10 s.

Promise: docs/entitlements.md: "If the token has expired ... the fetch waits for one renewal". That page
allows lifetimes from 1 s.
Trigger: tokens last 2 s. The launcher pauses the fetch for 3 s while each of the first two calls of get_token
runs.
Expected: the fetch succeeds. With CONTROL=1, it pauses only during the first call.
"""

import queue
import time

from client_library import OK
from harness import create_network, report_result
from launcher_support import (
    RESTRICTED_KEY_PATH,
    RESTRICTED_PREFIX,
    LauncherFetch,
    create_restriction,
    issue_token,
    publish_restricted_file,
)
from operations import IS_CONTROL

NAME = f"{RESTRICTED_PREFIX}/starfall/1.0"


def get_token(console_public_key):
    calls.put(None)
    time.sleep(0.5)
    return issue_token(network, console_public_key, lifetime_s=2)


network = create_network()
origins = network.start_origins(2, create_restriction(network))
publish_restricted_file(network, origins, network.create_source(500_000), NAME)
calls = queue.Queue()
fetch = LauncherFetch(NAME, [origins[0]], "output", get_token=get_token, keys=[RESTRICTED_KEY_PATH])
for _ in range(1 if IS_CONTROL else 2):
    calls.get(timeout=10)
    fetch.pause_transfer()
    time.sleep(3)
    fetch.resume_transfer()
report_result(
    fetch.wait_for_outcome() == OK,
    f"{fetch.format_outcome()}, after {calls.qsize()} further calls of get_token",
)

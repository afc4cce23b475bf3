"""A queued fetch fails at its turn because one call of get_token has failed when it was queued.

Promise: docs/entitlements.md: if a router refuses the console, "the fetch waits for one renewal".
docs/guarantees.md, P4: a fetch with a live path finishes.
Trigger: the login service is unavailable for 2 s while the launcher queues a restricted title behind a public
one. It has worked again for 10 s when the title's turn comes.
Expected: the fetch succeeds. With CONTROL=1, the first token arrives, but has expired by the turn.
"""

import time

from client_library import OK
from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import (
    RESTRICTED_KEY_PATH,
    RESTRICTED_PREFIX,
    LauncherFetch,
    Queue,
    create_restriction,
    issue_token,
    publish_restricted_file,
)
from operations import IS_CONTROL

PAID_NAME = f"{RESTRICTED_PREFIX}/starfall/1.0"


def get_token(console_public_key):
    call_times_s.append(round(time.monotonic() - start_time, 1))
    if call_times_s[-1] < 2:
        return issue_token(network, console_public_key, lifetime_s=2) if IS_CONTROL else None
    return issue_token(network, console_public_key)


network = create_network()
origins = network.start_origins(2, create_restriction(network))
network.publish_content(20_000_000, origins)
publish_restricted_file(network, origins, network.create_source(500_000), PAID_NAME)
queue, call_times_s, start_time = Queue(4e6), [], time.monotonic()
active_fetch = LauncherFetch(NAME, [origins[0]], "public", queue=queue)
fetch = LauncherFetch(
    PAID_NAME, [origins[0]], "title", queue=queue, get_token=get_token, keys=[RESTRICTED_KEY_PATH]
)
require_condition(wait_until(fetch.is_queued, 5), "the second fetch is not queued")
time.sleep(12)
queue.set_rate_limit(0)
require_condition(
    active_fetch.wait_for_outcome() == OK, f"the first fetch has ended with {active_fetch.format_outcome()}"
)
report_result(
    fetch.wait_for_outcome() == OK,
    (
        f"{fetch.format_outcome()} after {time.monotonic() - start_time:.0f} s; "
        f"get_token was called at {call_times_s} s"
    ),
)

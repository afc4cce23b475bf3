"""Detects this fault: a waiting console leaves a draining router for one that does not trust the publisher
key, and exits 5, although the draining router and a third one serve the name.

Trigger: the second router of the path trusts the key only for another prefix. Its /readyz is 200.
Expected: the fetch exits 0 after the release. With CONTROL=1, the second router trusts the key for all names.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition, require_success
from operations import run_rankcast, start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
settings = {} if IS_CONTROL else {"trust": ["keys/publisher.pub=/other"]}
routers = [
    studio.router,
    network.start_router("untrusting", studio.origins, settings),
    network.start_router("healthy", studio.origins),
]
require_success(network.publish_file(network.create_source(1000), "/other/file", studio.origins))
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
wait_until_ready(*studio.origins, *routers)
fetch = start_fetch(network.binary, [",".join(map(str, routers))], get_name("2.0"), "output", "--wait")
time.sleep(2)
require_condition(fetch.process.poll() is None, "the fetch ended before the drain")
drain = run_rankcast(network.binary, "drain", "--router", routers[0], *NETWORK_KEY_ARGUMENTS, "--timeout", 8)
time.sleep(3)
studio.require_command("release", get_name("2.0"))
fetch.wait_for_exit(10)
report_result(
    fetch.exit_code == 0,
    f"expected fetch exit 0, got {fetch.format_outcome()[:200]}; drain exited {drain.exit_code}",
)

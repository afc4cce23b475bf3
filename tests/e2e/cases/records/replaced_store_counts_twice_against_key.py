"""Detects this fault: replacing the disk of the one origin that lacks a publisher key stops all nodes
from serving that key's content.

Expected: the fetch exits 0 after the replacement. With CONTROL=1, the third origin restarts with its
store.
"""

import shutil
import time

from harness import NAME, create_network, report_result, require_condition, require_success
from origin_support import IS_CONTROL, start_mesh, wait_until_current

network = create_network()
network.generate_keys("old-keys")
origins = network.add_origins(3, {"trust": ["old-keys/publisher.pub", "keys/publisher.pub"]})
origins[2].settings["trust"] = ["old-keys/publisher.pub"]
start_mesh(origins)
router = network.start_router("router", origins)
publish = network.publish_content(5_000_000, origins[:2])
require_success(network.fetch_name(NAME, [router]))

origins[2].kill_process()
if not IS_CONTROL:
    shutil.rmtree(origins[2].store)
origins[2].start_process()
require_condition(wait_until_current(origins), "the replacement did not become current")
time.sleep(5)
fetches = [network.fetch_name(NAME, [node]) for node in (router, origins[0], origins[1])]
print(fetches[0].format_outcome())

origins[2].kill_process()
time.sleep(3)
print(f"without the third origin: {network.fetch_name(NAME, [router]).format_outcome()}")
report_result(
    all(fetch.sha256 == publish.sha256 for fetch in fetches),
    (
        "expected the fetch exit codes [0, 0, 0] through the router and both holders, got "
        f"{[fetch.exit_code for fetch in fetches]}"
    ),
)

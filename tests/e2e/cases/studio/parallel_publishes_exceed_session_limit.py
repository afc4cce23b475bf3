"""Twelve concurrent publishes exceed the origins' limit of 256, because each alias of a version needs a
session.

Promise: docs/store-format.md, Limits: "An origin runs up to 256 publishes".
Trigger: the base is the last of a chain of 34 versions, so a successor has 32 aliases, which its publish
offers at once. A build farm, 100 ms from the origins, publishes 12 successors concurrently.
Expected: all exit 0.

With CONTROL=1, the chain has 3 versions.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import create_network, report_result
from sizes import IS_CONTROL, measure_publish, publish_chain, start_origins_in_memory
from trees import create_tree

PUBLISH_COUNT = 12


def publish_successor(index):
    return measure_publish(network, links, f"build{index}", f"/game/platform{index}", f"--base={base_name}",
                           "--compression-level=1")


network = create_network()
origins = start_origins_in_memory(network, 2)
base_name = publish_chain(network, origins, "source", 3 if IS_CONTROL else 34)
for index in range(PUBLISH_COUNT):
    shutil.copytree("source", f"build{index}")
    create_tree(f"build{index}", {"platform": b"%d" % index})
links = [network.add_link(origin, 1000, 100) for origin in origins]
with ThreadPoolExecutor(PUBLISH_COUNT) as pool:
    publishes = list(pool.map(publish_successor, range(PUBLISH_COUNT)))
failures = [publish for publish in publishes if publish.exit_code != 0]
report_result(not failures, f"{len(failures)} of {PUBLISH_COUNT} publishes failed"
              + (f", the first with {failures[0].format_outcome()}" if failures else ""))

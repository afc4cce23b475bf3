"""Detects this fault: the rollback delta of a cancelled version stays on the origins if the version was
published again without `--base`.

Expected: after `unpublish`, the store has its size from before the version. CONTROL=1 omits the repeated
publish.
"""

import os
import time

from harness import create_network, report_result, require_success
from trees import create_tree, publish_tree


def measure_store_bytes():
    return sum(path.stat().st_blocks * 512 for path in origins[0].store.rglob("*") if path.is_file())


network = create_network()
origins = network.start_origins(2)
assets, level = network.rng.randbytes(12_000_000), network.rng.randbytes(3_000_000)
require_success(
    publish_tree(network, origins, create_tree("old", {"assets": assets, "level": level}), "/game/1")
)
initial_bytes = measure_store_bytes()
source = create_tree("new", {"assets": assets, "level": network.rng.randbytes(2_000_000) + level[2_000_000:]})
require_success(publish_tree(network, origins, source, "/game/2", "--base", "/game/1", "--embargo"))
if os.environ.get("CONTROL") != "1":
    require_success(publish_tree(network, origins, source, "/game/2", "--embargo"))
require_success(network.unpublish_name("/game/2", origins))
time.sleep(2)
remaining_bytes = measure_store_bytes() - initial_bytes
report_result(remaining_bytes < 200_000, f"expected less than 200000 bytes to remain, got {remaining_bytes}")

"""Detects this fault: the first preload of a small update reports that all its bytes were already on disk.

Expected: `resumed_bytes` is 0, and equals `size_bytes` for a second preload. With CONTROL=1, the update has
2 MB instead of 20 kB.
"""

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
create_tree("build", {"data.pak": network.rng.randbytes(3_000_000)})
require_success(publish_tree(network, origins, "build", "/game/1.0"))
require_success(fetch_tree(network, [router], "/game/1.0", "output"))
create_tree("build", {"patch.pak": network.rng.randbytes(2_000_000 if IS_CONTROL else 20_000)})
require_success(publish_tree(network, origins, "build", "/game/1.1", "--base", "/game/1.0"))
first, second = (require_success(fetch_tree(network, [router], "/game/1.1", "output", "--preload")).result
                 for _ in range(2))
report_result(first["resumed_bytes"] == 0 and second["resumed_bytes"] == second["size_bytes"],
              f"expected 0 and then {second['size_bytes']} resumed bytes, got {first['resumed_bytes']} and "
              f"{second['resumed_bytes']}")

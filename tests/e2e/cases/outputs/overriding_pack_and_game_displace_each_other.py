"""Detects this fault: each fetch of a game reverts the files that an installed texture pack overrides, and
each fetch of the pack reverts them again and keeps one more displaced copy.

Expected: fetches of unchanged versions displace nothing. With CONTROL=1, the pack has its own path.
"""

from pathlib import Path

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
create_tree("game", {"game.exe": network.rng.randbytes(3_000_000),
                     "levels.pak": network.rng.randbytes(9_000_000),
                     "textures.pak": network.rng.randbytes(1_000_000)})
create_tree("pack", {"hd.pak" if IS_CONTROL else "textures.pak": network.rng.randbytes(4_000_000),
                     "hd.ini": b"enabled"})
for product in ("game", "pack"):
    require_success(publish_tree(network, origins, product, f"/starfall/{product}/1.0"))
    require_success(fetch_tree(network, [router], f"/starfall/{product}/1.0", "output"))
displaced_paths = []
for product in ("game", "pack") * 3:
    fetch = require_success(fetch_tree(network, [router], f"/starfall/{product}/1.0", "output"))
    displaced_paths += fetch.result["displaced"]
displaced_bytes = sum(Path(path).stat().st_size for path in displaced_paths)
report_result(not displaced_paths,
              f"expected no displaced file, got {len(displaced_paths)} with {displaced_bytes} bytes")

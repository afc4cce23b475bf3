"""Detects this fault: the first update of an installation from another downloader keeps a copy of every
file that it replaces.

Expected: no displaced file. With CONTROL=1, the launcher first fetches the installed version.
"""

from pathlib import Path

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
files = {f"level{index}.pak": network.rng.randbytes(5_000_000) for index in range(4)}
require_success(publish_tree(network, origins, create_tree("build1", files), "/game/1.0"))
create_tree("build2", {path: data + b"fix" for path, data in files.items()})
require_success(publish_tree(network, origins, "build2", "/game/1.1", "--base", "/game/1.0"))
create_tree("output", files)
if IS_CONTROL:
    require_success(fetch_tree(network, [router], "/game/1.0", "output"))
result = require_success(fetch_tree(network, [router], "/game/1.1", "output")).result
displaced_bytes = sum(Path(path).stat().st_size for path in result["displaced"])
report_result(not displaced_bytes, f"expected no displaced bytes, got {displaced_bytes}")

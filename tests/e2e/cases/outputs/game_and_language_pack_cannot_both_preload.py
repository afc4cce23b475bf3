"""Detects this fault: a console cannot preload a patch together with the language pack of the same
directory.

Expected: both preloads exit 0, and neither installation downloads its version again. With CONTROL=1, the pack
has its own output directory.
"""

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import change_name, create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
for product, path in (("game", "game.exe"), ("german", "audio/de.pak")):
    create_tree(product, {path: network.rng.randbytes(2_000_000)})
    require_success(publish_tree(network, origins, product, f"/starfall/{product}/2.0", "--embargo"))
require_success(fetch_tree(network, [router], "/starfall/game/2.0", "output", "--preload"))
pack_output = "other" if IS_CONTROL else "output"
preload = fetch_tree(network, [router], "/starfall/german/2.0", pack_output, "--preload")
slice_counts = []
for product, output in (("german", pack_output), ("game", "output")):
    require_success(change_name(network, origins, "release", f"/starfall/{product}/2.0"))
    fetch = require_success(fetch_tree(network, [router], f"/starfall/{product}/2.0", output, "--wait"))
    slice_counts.append(fetch.result["slices_received"])
report_result(preload.exit_code == 0 and not any(slice_counts),
              f"expected exit 0 and no later download, got {preload.format_outcome()}, {slice_counts} slices")

"""Detects this fault: after a hotfix of the live channel, `fetch next --preload --wait` installs the
version before the hotfix, to which `next` still points.

Expected: the console keeps the hotfix. With CONTROL=1, the studio also sets `next` to the hotfix.
"""

from pathlib import Path

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import change_name, create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
files = {"data.pak": network.rng.randbytes(1_000_000)}
require_success(publish_tree(network, origins, create_tree("build1", {**files, "game.exe": b"2.0"}),
                             "/game/2.0", "--embargo"))
require_success(change_name(network, origins, "channel", "set", "/game/next", "/game/2.0"))
require_success(change_name(network, origins, "release", "/game/2.0"))
require_success(publish_tree(network, origins, create_tree("build2", {**files, "game.exe": b"2.0.1"}),
                             "/game/2.0.1", "--base", "/game/2.0"))
for channel in ("/game/stable", "/game/next") if IS_CONTROL else ("/game/stable",):
    require_success(change_name(network, origins, "channel", "set", channel, "/game/2.0.1"))
require_success(fetch_tree(network, [router], "/game/stable", "output"))
require_success(fetch_tree(network, [router], "/game/next", "output", "--preload", "--wait"))
installed_version = Path("output/game.exe").read_text()
report_result(installed_version == "2.0.1", f"expected version 2.0.1, got {installed_version}")

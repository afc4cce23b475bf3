"""Detects this fault: `rollout` counts a console that has finished `fetch --preload --wait` neither as active
nor as completed until the release.

Expected: each console is one completed fetch, before and after the release. CONTROL=1 omits --wait.
"""

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success, wait_until
from operations import IS_CONTROL, run_rankcast, wait_until_ready
from trees import change_name, create_tree, publish_tree, start_tree_fetch

CONSOLE_COUNT = 3
VERSION = "/game/2.0"


def count_completed_fetches():
    rollout = run_rankcast(network.binary, "rollout", VERSION, "--via", router, *NETWORK_KEY_ARGUMENTS)
    return require_success(rollout).result["total"]["completed_fetches"]


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
create_tree("build", {"data.pak": network.rng.randbytes(5_000_000)})
require_success(publish_tree(network, origins, "build", VERSION, "--embargo"))
arguments = ["--preload"] if IS_CONTROL else ["--preload", "--wait"]
fetches = [start_tree_fetch(network, [router], VERSION, f"output{index}", *arguments)
           for index in range(CONSOLE_COUNT)]
wait_until(lambda: count_completed_fetches() == CONSOLE_COUNT, 20)
counts = [count_completed_fetches()]
require_success(change_name(network, origins, "release", VERSION))
for fetch in fetches:
    require_success(fetch.wait_for_exit())
counts.append(count_completed_fetches())
report_result(counts == [CONSOLE_COUNT] * 2, f"completed fetches before and after the release: {counts}")

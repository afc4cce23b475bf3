"""Detects this fault: `prefetch` refuses a router whose cache holds an update many times, but not the game.

Expected: `prefetch --update` exits 0 for an embargoed update, for all routers and for a rollback. Consoles
then update and roll back while the origins are down. With CONTROL=1, the cache holds the whole game.
"""

from harness import (
    NETWORK_KEY_ARGUMENTS, PUBLISHER_ARGUMENTS, create_network, report_result, require_success,
)
from operations import IS_CONTROL, run_rankcast, wait_until_ready
from trees import create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"cache-size": "256MiB" if IS_CONTROL else "32MiB"})
wait_until_ready(*origins, router)
files = {f"level{index}.pak": network.rng.randbytes(10_000_000) for index in range(10)}
require_success(publish_tree(network, origins, create_tree("build1", files), "/game/1.0"))
create_tree("build2", {**files, "patch.pak": network.rng.randbytes(2_000_000)})
require_success(fetch_tree(network, origins, "/game/1.0", "output"))
require_success(publish_tree(network, origins, "build2", "/game/1.1", "--base", "/game/1.0", "--embargo"))


def prefetch_update(name, *options):
    return run_rankcast(network.binary, "prefetch", name, "--update", "--router", router, "--json", *options,
                        *NETWORK_KEY_ARGUMENTS)


commands = [prefetch_update("/game/1.1"), prefetch_update("/game/1.1", "--all")]
require_success(run_rankcast(network.binary, "release", "/game/1.1", *PUBLISHER_ARGUMENTS,
                             *(f"--origin={origin}" for origin in origins)))
commands.append(prefetch_update("/game/1.0"))
sizes = [command.result.get("size_bytes") for command in commands]
for origin in origins:
    origin.kill_process()
commands += [fetch_tree(network, [router], name, "output") for name in ("/game/1.1", "/game/1.0")]
report_result(all(command.exit_code == 0 for command in commands) and max(sizes) < 3_000_000,
              f"expected exit 0 and under 3 MB for each prefetch, got {sizes} bytes and "
              f"{[command.format_outcome() for command in commands]}")

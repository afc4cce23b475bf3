"""Detects this fault: `prefetch --all` exits 0 although the routers have cached only a third of the
release.

Expected: after exit 0, `rollout` shows a cached_share of at least 0.99 for each router; or the prefetch
fails. With CONTROL=1, no console has fetched the previous version.
"""

from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, run_fetch, run_rankcast, run_studio_command, wait_until_ready

OLD_NAME, NEW_NAME = "/cilverne/starfall/1.9", "/cilverne/starfall/2.0"
VERSION_SIZE_BYTES = 50_000_000

network = create_network()
origins = network.start_origins(2)
routers = [
    network.start_router("memory", origins, {"cache-size": "64MiB"}),
    network.start_router(
        "disk", origins, {"cache-size": "16MiB", "disk-cache": "disk/cache", "disk-cache-size": "64MiB"}
    ),
]
wait_until_ready(*origins, *routers)
for name in (OLD_NAME, NEW_NAME):
    require_success(
        run_studio_command(
            network.binary, origins, "publish", network.create_source(VERSION_SIZE_BYTES), name
        )
    )
for router in [] if IS_CONTROL else routers * 3:
    require_success(run_fetch(network.binary, [router], OLD_NAME, "output"))
    Path("output").unlink()

survey_arguments = [NEW_NAME, "--via", origins[0], *NETWORK_KEY_ARGUMENTS]
for attempt in range(2):
    prefetch = run_rankcast(
        network.binary, "prefetch", "--all", "--quiet", "--timeout", 10, *survey_arguments
    )
    if prefetch.exit_code != 0:
        report_result(True, f"the prefetch reported its failure: {prefetch.format_outcome()}")
    rollout = require_success(run_rankcast(network.binary, "rollout", *survey_arguments)).result
    labels = {router.address: router.label for router in routers}
    cached_shares = {labels[row["address"]]: round(row["cached_share"], 2) for row in rollout["routers"]}
    print(
        f"prefetch {attempt + 1}: warm_router_count {prefetch.result['warm_router_count']}, cached_share"
        f" {cached_shares}"
    )
    if min(cached_shares.values()) >= 0.99:
        break
report_result(
    attempt == 0,
    (
        f"expected a cached_share of 1.0 after the first exit 0, got {cached_shares} after "
        f"{attempt + 1} runs with exit 0 and warm_router_count {prefetch.result['warm_router_count']}"
    ),
)

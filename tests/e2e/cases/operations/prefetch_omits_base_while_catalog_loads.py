"""Detects this fault: `prefetch --all` counts a router that has just restarted as warm after it has
fetched only a version's delta.

Expected: after exit 0, `rollout` shows a cached_share of at least 0.99. With CONTROL=1, the prefetch
waits for /readyz.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import NETWORK_KEY_ARGUMENTS, create_network, mount_tmpfs, report_result, require_success
from operations import IS_CONTROL, restart_daemon, run_rankcast, run_studio_command, wait_until_ready
from tree_network import generate_bytes, write_tree

OTHER_NAME_COUNT = 400
VERSION_COUNT = 6  # The order of a version and its alias in the log is pseudorandom.


def publish_source(source, name, *arguments):
    require_success(
        run_studio_command(network.binary, origins, "publish", source, name, *arguments, timeout_s=30)
    )


network = create_network()
origins = network.add_origins(2)
for origin in origins:
    mount_tmpfs(origin.directory, 1 << 28)  # 400 publishes on a disk could exceed the time limit.
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()
wait_until_ready(*origins)
names = [f"/cilverne/title{index}/2" for index in range(VERSION_COUNT)]
for index, name in enumerate(names):
    files = {"asset": generate_bytes(index, 3_000_000)}
    publish_source(write_tree(f"base{index}", files), f"/cilverne/title{index}/1")
    publish_source(
        write_tree(f"build{index}", {**files, "patch": generate_bytes(name)}),
        name,
        "--base",
        f"/cilverne/title{index}/1",
    )
small_source = network.create_source(100)
with ThreadPoolExecutor(8) as executor:
    list(
        executor.map(
            lambda index: publish_source(small_source, f"/cilverne/news/{index}"), range(OTHER_NAME_COUNT)
        )
    )
for origin in origins:
    restart_daemon(origin)
    wait_until_ready(origin)

router = network.start_router("edge", [network.add_link(origin, mbps=1000, rtt_ms=150) for origin in origins])
if IS_CONTROL:
    wait_until_ready(router)
survey_arguments = ["--via", router, *NETWORK_KEY_ARGUMENTS]
with ThreadPoolExecutor(VERSION_COUNT) as executor:
    prefetches = list(
        executor.map(
            lambda name: run_rankcast(
                network.binary, "prefetch", name, "--all", "--quiet", *survey_arguments
            ),
            names,
        )
    )
wait_until_ready(router)
cached_shares = [
    round(
        require_success(run_rankcast(network.binary, "rollout", name, *survey_arguments)).result["total"][
            "cached_share"
        ],
        2,
    )
    for name, prefetch in zip(names, prefetches)
    if prefetch.exit_code == 0
]
report_result(
    min(cached_shares, default=1) >= 0.99,
    f"expected a cached_share of 1.0 after each exit 0, got {cached_shares}",
)

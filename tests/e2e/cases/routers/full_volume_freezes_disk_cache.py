"""A disk cache whose volume fills before `--disk-cache-size` keeps its old content, and refuses a new
release.

Promise: docs/router.md, "Memory cache" and "Prefetch": both tiers first evict what no reader approaches, and
a prefetch is refused only for a content that exceeds the larger tier.
Trigger: the volume has 24 MiB for a cache of 200 MiB, as after the growth of logs. An old release has filled
it.
Expected: a prefetch of 15 MB succeeds, and the router serves it during an outage of the origins. With
CONTROL=1, `--disk-cache-size` is 22 MiB.
"""

from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, create_network, mount_tmpfs, report_result, require_success
from operations import IS_CONTROL, run_rankcast, wait_until_ready

network = create_network()
origins = network.start_origins(2)
Path("volume").mkdir()
mount_tmpfs(Path("volume"), 24 << 20)
router = network.start_router(
    "edge",
    origins,
    {
        "cache-size": "8MiB",
        "disk-cache": "volume/cache",
        "disk-cache-size": "22MiB" if IS_CONTROL else "200MiB",
    },
)
wait_until_ready(*origins, router)
for name, size_bytes in (("/game/1.0", 30_000_000), ("/game/2.0", 15_000_000)):
    require_success(network.publish_file(network.create_source(size_bytes), name, origins))
require_success(network.fetch_name("/game/1.0", [router], arguments=["--rate-limit", "100Mbit/s"]))
prefetch = run_rankcast(
    network.binary, "prefetch", "/game/2.0", "--router", router, *NETWORK_KEY_ARGUMENTS, "--timeout", 8
)
for origin in origins:
    origin.kill_process()
fetch = network.fetch_name("/game/2.0", [router])
report_result(
    prefetch.exit_code == 0 and fetch.exit_code == 0,
    f"prefetch ends with {prefetch.format_outcome()}; the fetch in the outage exits {fetch.exit_code}",
)

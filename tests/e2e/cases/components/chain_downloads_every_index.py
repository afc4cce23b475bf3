"""A console downloads the whole index of each skipped version before it compares that chain with the frames.

Promise: docs/updates.md, What a fetch downloads (the frames "where it is cheaper").
Trigger: a game has 30,000 files, and each of 18 versions changes one script. One console is 16 versions
behind. Another is 18 behind, so it has no chain and reads frames.
Expected: the first console downloads at most twice as much as the second, plus 2 MB.

With CONTROL=1, the game has 300 files.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_fetch, measure_publish
from sizes import start_origins_in_memory
from trees import create_tree

FILE_COUNT = 300 if IS_CONTROL else 30_000
LAST_VERSION = 18


def measure_update(distance):
    """Returns the received bytes and the peak memory."""
    output = directory / f"behind{distance}"
    require_success(measure_fetch(network, origins[0], f"/game/{LAST_VERSION - distance}", output))
    update = require_success(measure_fetch(network, origins[0], f"/game/{LAST_VERSION}", output))
    return update.result["paths"][0]["bytes_received"], update.peak_rss_mib


network = create_network()
origins = start_origins_in_memory(network, 2)
directory = create_memory_directory("files", 2 << 30)
source = directory / "source"
for index in range(FILE_COUNT):
    create_tree(source, {f"assets{index // 500}/{index}": network.rng.randbytes(3_000_000 // FILE_COUNT)})
create_tree(
    source, {f"scripts/{version}": network.rng.randbytes(1000) for version in range(LAST_VERSION + 1)}
)
for version in range(LAST_VERSION + 1):
    create_tree(source, {f"scripts/{version}": network.rng.randbytes(1000)})
    require_success(
        measure_publish(
            network,
            origins,
            source,
            f"/game/{version}",
            "--compression-level=1",
            *([f"--base=/game/{version - 1}"] if version else []),
        )
    )
(chain_bytes, chain_mib), (frame_bytes, frame_mib) = measure_update(16), measure_update(18)
report_result(
    chain_bytes <= 2 * frame_bytes + 2_000_000,
    (
        f"16 versions behind: {chain_bytes / 1e6:.1f} MB and {chain_mib:.0f} MiB of memory; 18 behind: "
        f"{frame_bytes / 1e6:.1f} MB and {frame_mib:.0f} MiB"
    ),
)

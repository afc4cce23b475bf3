"""An update or rollback over two deltas takes time that is quadratic in the number of small files of a
segment.

Promise: docs/updates.md ("A console that has skipped versions combines their deltas, and writes only the
final files"; a version can have 2,000,000 entries).
Trigger: 40,000 files of 100 bytes change in versions 2 and 3, and a console updates from version 1 to version
3.
Expected: that update needs at most 1.5 times the CPU time of the two single updates together, which write
every file twice.

With CONTROL=1, the version has 2,000 files.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_fetch, measure_publish
from sizes import start_origins_in_memory
from trees import create_tree

FILE_COUNT = 2000 if IS_CONTROL else 40_000

network = create_network()
origins = start_origins_in_memory(network, 2)
directory = create_memory_directory("files", 2 << 30)
bodies = [network.rng.randbytes(93) for _ in range(FILE_COUNT)]
for version in (1, 2, 3):
    files = {
        f"scripts{index // 500}/{index}": body + b"build %d" % version for index, body in enumerate(bodies)
    }
    base_arguments = [f"--base=/game/{version - 1}"] if version > 1 else []
    require_success(
        measure_publish(
            network, origins, create_tree(directory / "source", files), f"/game/{version}", *base_arguments
        )
    )
for output in ("stepwise", "combined"):
    require_success(measure_fetch(network, origins[0], "/game/1", directory / output))
stepwise_cpu_s = sum(
    require_success(measure_fetch(network, origins[0], name, directory / "stepwise")).cpu_s
    for name in ("/game/2", "/game/3")
)
combined = measure_fetch(network, origins[0], "/game/3", directory / "combined", kill_after_s=120)
report_result(
    combined.exit_code == 0 and combined.cpu_s <= 1.5 * stepwise_cpu_s,
    (
        f"the two single updates of {FILE_COUNT} files needed {stepwise_cpu_s:.1f} s of CPU time; "
        f"the combined update: {combined.format_outcome()}"
    ),
)

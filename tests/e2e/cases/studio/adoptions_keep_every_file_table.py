"""`publish --adopt` keeps the file table of every adopted version in memory, although it needs only their
hashes.

Promise: docs/components.md ("A version can adopt 1,024 that have no statement"). At 3.6 MiB per table of
20,000 files, 1,024 versions of 200,000 files need 36 GiB.
Trigger: a version adopts 30 versions of 20,000 files.
Expected: the publish needs at most twice the memory of one that adopts 2.

With CONTROL=1, the versions have 100 files.
"""

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_publish, start_origins_in_memory
from trees import create_tree

VERSION_COUNT = 30


def measure_adoption(version_count):
    arguments = [f"--adopt=/game/{version}" for version in range(version_count)]
    return require_success(measure_publish(network, origins, "new", f"/game/new-{version_count}", *arguments))


network = create_network()
origins = start_origins_in_memory(network, 2)
source = create_memory_directory("source", 1 << 30)
for index in range(100 if IS_CONTROL else 20_000):
    create_tree(source, {f"assets/textures/level{index // 100}/file{index}.dat": b"%d" % index})
for version in range(VERSION_COUNT):
    create_tree(source, {"version": b"%d" % version})
    require_success(measure_publish(network, origins, source, f"/game/{version}", component=None))
create_tree("new", {"game.pak": b"new"})
small, large = measure_adoption(2), measure_adoption(VERSION_COUNT)
report_result(
    large.peak_rss_mib <= 2 * small.peak_rss_mib,
    f"2 adoptions need {small.peak_rss_mib:.0f} MiB, and {VERSION_COUNT} need {large.peak_rss_mib:.0f} MiB",
)

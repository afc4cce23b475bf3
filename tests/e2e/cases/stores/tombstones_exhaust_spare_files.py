"""Detects this fault: on a full disk, the tombstones of other names consume all spare files, and no later
unpublish can free the disk.

Expected: both unpublishes exit 0, and every origin deletes the content. With CONTROL=1, the disks are as
full, but the 40 other names are left out.
"""

from harness import create_network, fill_disk, mount_tmpfs, report_result, require_condition
from harness import require_success, wait_until
from origin_support import IS_CONTROL, list_data_files, list_store_directory, start_mesh
from origin_support import wait_until_replicated

NIGHTLY_NAMES = [] if IS_CONTROL else [f"/game/nightly-{index}" for index in range(40)]


def count_holders(publish):
    return sum(f"{publish.result['content_id']}.data" in list_data_files(origin) for origin in origins)


def unpublish_large_name(publish):
    """Returns the exit code, and the number of origins that still have the content 10 s later."""
    print(f"spare files: {[len(list_store_directory(origin, 'spare')) for origin in origins]}")
    unpublish = network.unpublish_name(publish.result["name"], origins, timeout_s=5)
    wait_until(lambda: count_holders(publish) == 0, 10)
    print(f"unpublish {publish.result['name']}: {unpublish.format_outcome()[:400]}")
    return unpublish.exit_code, count_holders(publish)


network = create_network()
origins = network.add_origins(4)
for origin in origins:
    mount_tmpfs(origin.directory, 24 << 20)
start_mesh(origins)
publishes = [
    require_success(network.publish_file(network.create_source(5_000_000), f"/game/large-{index}", origins))
    for index in range(2)
]
require_condition(wait_until_replicated(origins, 2), "not every origin holds both names")

fill_disk(origins[3].directory)
for name in NIGHTLY_NAMES:
    require_success(network.publish_file(network.create_source(1000), name, origins[:2]))
for name in NIGHTLY_NAMES:
    require_success(network.unpublish_name(name, origins[:2]))
one_full_result = unpublish_large_name(publishes[0])

for origin in origins:
    fill_disk(origin.directory)
for name in NIGHTLY_NAMES:
    if network.unpublish_name(f"{name}-failed", origins, timeout_s=3).exit_code != 4:
        break
all_full_result = unpublish_large_name(publishes[1])
report_result(
    one_full_result == all_full_result == (0, 0),
    (
        f"expected (exit code, remaining copies) of (0, 0); got {one_full_result} with one full disk, and "
        f"{all_full_result} with four"
    ),
)

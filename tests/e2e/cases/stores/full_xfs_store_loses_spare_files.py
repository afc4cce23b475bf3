"""Detects this fault: detects this fault: on a full XFS disk that another writer keeps full, a few
unpublishes use up the spare files, and no later unpublish can free the disk.

Expected: all unpublishes exit 0, also the last one, of a large name. With CONTROL=1, the disks are filled
only once.
"""

from harness import create_network, report_result, require_success
from origin_support import IS_CONTROL, fill_block_file_system, list_store_directory, mount_xfs, start_mesh

SMALL_NAMES = [f"/game/notes/{index}" for index in range(12)]

network = create_network()
origins = network.add_origins(2)
for origin in origins:
    mount_xfs(origin.directory)
start_mesh(origins)
for name in SMALL_NAMES:
    require_success(network.publish_file(network.create_source(1000), name, origins))
require_success(network.publish_file(network.create_source(5_000_000), "/game/old", origins))
exit_codes, spare_counts = [], []
for name in [*SMALL_NAMES, "/game/old"]:
    for origin in [] if IS_CONTROL and exit_codes else origins * 2:
        fill_block_file_system(origin.directory)
    exit_codes.append(network.unpublish_name(name, origins, timeout_s=2).exit_code)
    spare_counts.append(len(list_store_directory(origins[0], "spare")))
report_result(
    not any(exit_codes),
    f"expected exit 0 of each unpublish, got {exit_codes}, with {spare_counts} spare files left",
)

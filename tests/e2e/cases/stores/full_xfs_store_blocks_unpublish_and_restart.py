"""Detects this fault: on a full XFS file system, an unpublish fails, and the origins then cannot start,
so no name is fetchable.

Expected: the unpublish exits 0, both origins restart, and the other name is fetchable. With CONTROL=1,
the disks are not filled. The case needs xfsprogs and a loop device.
"""

from harness import create_network, report_result, require_success
from origin_support import IS_CONTROL, fill_block_file_system, list_store_directory, mount_xfs, start_mesh

network = create_network()
origins = network.add_origins(2)
for origin in origins:
    mount_xfs(origin.directory)
start_mesh(origins)
require_success(network.publish_file(network.create_source(5_000_000), "/game/old", origins))
kept_publish = require_success(network.publish_file(network.create_source(5_000_000), "/game/live", origins))
for origin in [] if IS_CONTROL else origins * 2:
    fill_block_file_system(origin.directory)

unpublish = network.unpublish_name("/game/old", origins)
print(f"unpublish: {unpublish.format_outcome()}")
print(f"files in fingerprint/: {[len(list_store_directory(origin, 'fingerprint')) for origin in origins]}")
started_count = 0
for origin in origins:
    try:
        origin.restart_process()
        started_count += 1
    except ChildProcessError as error:
        print(f"exit {origin.process.wait()}: {str(error).splitlines()[-1]}")
fetch = network.fetch_name("/game/live", origins)
report_result(
    unpublish.exit_code == 0 and started_count == len(origins) and fetch.sha256 == kept_publish.sha256,
    (
        f"expected unpublish exit 0, 2 restarted origins and fetch exit 0; got exit {unpublish.exit_code}, "
        f"{started_count} origins and exit {fetch.exit_code}"
    ),
)

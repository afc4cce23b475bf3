"""Detects this fault: content stays on the origins after all of its names are unpublished, if one
unpublish overlapped a publish.

Expected: no origin has the content after both unpublishes. With CONTROL=1, the first unpublish starts
after the publish has ended.
"""

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_condition
from harness import require_success, wait_until
from origin_support import IS_CONTROL, list_data_files, start_mesh

network = create_network()
origins = network.add_origins(2)
start_mesh(origins)
source = network.create_source(5_000_000)
require_success(network.publish_file(source, "/game/rc", origins))

studio_links = [network.add_link(origin, mbps=100, rtt_ms=300) for origin in origins]
publish = network.start_command(
    "publish", studio_links, [source, "/game/release", "--quiet", *PUBLISHER_ARGUMENTS]
)
require_condition(
    wait_until(
        lambda: all(origin.get_status()["store"]["uncertified_upload_count"] > 0 for origin in origins), 10
    ),
    "the origins did not accept the offer of /game/release",
)
if IS_CONTROL:
    publish.process.wait()
require_success(network.unpublish_name("/game/rc", origins))
require_success(publish.wait_for_exit())
require_success(network.unpublish_name("/game/release", origins))

wait_until(lambda: not any(map(list_data_files, origins)), 10)
copy_count = sum(len(list_data_files(origin)) for origin in origins)
report_result(copy_count == 0, f"expected 0 copies after both unpublishes exited 0, got {copy_count}")

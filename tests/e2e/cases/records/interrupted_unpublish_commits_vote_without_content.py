"""Detects this fault: a publish is killed during its vote, and both copies are lost. An unpublish that is
killed while an origin is down then leaves the name published without content.

Expected: the name is free for other bytes once all origins run. CONTROL=1 lets the unpublish finish.
"""

import time

from harness import NAME, PUBLISHER_ARGUMENTS, create_network, report_result
from operations import IS_CONTROL, replace_disk, wait_until_ready
from origin_support import wait_until_current


def count_origins_with_record(origins, extension):
    return sum(any((origin.store / "records").glob(f"*.{extension}")) for origin in origins)


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
holders = origins[:2]
links = [network.add_link(origin, 100, 200) for origin in holders]
publish = network.start_command(
    "publish", links, [network.create_source(1000), NAME, "--quiet", *PUBLISHER_ARGUMENTS]
)
while publish.process.poll() is None and count_origins_with_record(origins, "vote") < len(origins):
    time.sleep(0.005)
publish.process.kill()
time.sleep(0.3)  # The packets in flight arrive.
if count_origins_with_record(origins[2:], "publication"):  # A holder has this file for its upload too.
    report_result(True, "the publish committed before it was killed")
for origin in holders:
    replace_disk(origin)
    wait_until_ready(origin)

origins[2].kill_process()
unpublish = network.start_command("unpublish", links, [NAME, *PUBLISHER_ARGUMENTS])
while unpublish.process.poll() is None:
    if not IS_CONTROL and count_origins_with_record(holders, "publication"):
        unpublish.process.kill()
    time.sleep(0.005)
origins[2].start_process()
wait_until_current(origins)
second_publish = network.publish_file(network.create_source(1000), NAME, origins)
report_result(second_publish.exit_code == 0, f"expected exit 0, got {second_publish.format_outcome()}")

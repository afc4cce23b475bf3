"""Detects this fault: with seven origins, a name that a console has fetched from an interrupted publish
gets other bytes after the loss of three disks.

Expected: the first fetch or the second publish fails, because a name is immutable. CONTROL=1 keeps one of
those disks.
"""

import shutil
import time

from harness import NAME, PUBLISHER_ARGUMENTS, create_network, report_result, wait_until
from operations import IS_CONTROL, get_status, wait_until_ready

network = create_network()
origins = network.add_origins(7)
holders, near_origins, distant_origins = origins[:2], origins[:3], origins[3:]
for group in (near_origins, distant_origins):
    for origin in group:
        origin.settings["peer"] = [peer.address for peer in group]
link = network.connect_daemons(holders[0], distant_origins[0], 100, 500)
for origin in origins:
    origin.start_process()
wait_until_ready(*origins)

publish = network.start_command(
    "publish", holders, [network.create_source(100_000), NAME, "--quiet", *PUBLISHER_ARGUMENTS]
)
while publish.process.poll() is None and not all(
    get_status(origin)["store"]["publication_count"] for origin in holders
):
    time.sleep(0.005)
link.kill_process()
publish.process.kill()
first_fetch = network.fetch_name(NAME, holders)

for origin in near_origins:
    origin.kill_process()
for origin in holders if IS_CONTROL else near_origins:
    shutil.rmtree(origin.store)
for origin in near_origins:
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()
wait_until(lambda: all(get_status(origin)["voting"]["state"] == "current" for origin in origins), 10)
second_publish = network.publish_file(network.create_source(100_000), NAME, origins)
report_result(
    first_fetch.exit_code != 0 or second_publish.exit_code != 0,
    (
        f"first fetch: exit {first_fetch.exit_code}, confirmed_by_origins "
        f"{first_fetch.result.get('confirmed_by_origins')}; publish of other bytes: exit "
        f"{second_publish.exit_code}"
    ),
)

"""Detects this fault: a name that a console has fetched later gets other bytes without an unpublish.

Expected: the first fetch or the second publish fails, because a name is immutable. CONTROL=1 keeps the
disk of one holder.
"""

import shutil
import time

from harness import NAME, PUBLISHER_ARGUMENTS, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL, get_status, wait_until_ready

network = create_network()
origins = network.add_origins(5)
holders, voters = origins[:2], origins[2:]
for group in (holders, voters):
    for origin in group:
        origin.settings["peer"] = [peer.address for peer in group]
link = network.connect_daemons(holders[0], voters[0], 100, 500)
for origin in origins:
    origin.start_process()
wait_until_ready(*origins)

publish = network.start_command(
    "publish", holders, [network.create_source(100_000), NAME, "--quiet", *PUBLISHER_ARGUMENTS]
)
while not all(get_status(origin)["store"]["publication_count"] for origin in holders):
    require_condition(publish.process.poll() is None, "the publish ended before its record was observed")
    time.sleep(0.005)
link.kill_process()
publish.process.kill()
first_fetch = network.fetch_name(NAME, holders)

for origin in holders:
    origin.kill_process()
for origin in holders[:1] if IS_CONTROL else holders:
    shutil.rmtree(origin.store)
for origin in holders:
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

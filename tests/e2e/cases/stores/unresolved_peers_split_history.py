"""Detects this fault: origins without --origin-count do not count a --peer whose DNS name does not
resolve, so two pairs commit one name.

Expected: at most one publish exits 0. With CONTROL=1, all names always resolve.
"""

import time

from harness import NAME, create_network, mount_hosts_file, report_result
from operations import IS_CONTROL, stop_daemon


def start_origins(running_origins):
    resolvable_origins = origins if IS_CONTROL else running_origins
    hosts_path.write_text("".join(f"127.0.0.1 {origin.label}.test\n" for origin in resolvable_origins))
    for origin in running_origins:
        origin.start_process()
    time.sleep(3)


network = create_network()
hosts_path = mount_hosts_file("")
origins = network.add_origins(4)
for origin in origins:
    del origin.settings["origin-count"]
    origin.settings["peer"] = [f"{peer.label}.test:{peer.port}" for peer in origins]
publishes = []
for pair in (origins[:2], origins[2:]):
    start_origins(pair)
    publishes.append(network.publish_file(network.create_source(100_000), NAME, pair))
    for origin in pair:
        stop_daemon(origin)

start_origins(origins)
fetches = [network.fetch_name(NAME, [origin]) for origin in origins]
acknowledged_hashes = [publish.sha256 for publish in publishes if publish.exit_code == 0]
report_result(
    len(acknowledged_hashes) < 2,
    (
        "expected at most one success, got the publish exit codes"
        f" {[publish.exit_code for publish in publishes]}; with all origins up, they serve publish"
        f" {[fetch.sha256 and acknowledged_hashes.index(fetch.sha256) for fetch in fetches]}"
    ),
)

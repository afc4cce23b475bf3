"""Detects this fault: a drain, a publish or a prefetch makes the condition of the alert
RankcastPeerUnreachable true for one hour.

Expected: the gauge of that rule is not lower after `drain --cancel` than its maximum. The script reads
the gauge's name from deploy/prometheus/alerts.yml of the source tree, if that exists. With CONTROL=1, no
drain runs.
"""

import os
import re
import time
from pathlib import Path

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    get_admin_response,
    run_rankcast,
    start_fetch,
    start_rankcast,
    wait_until_ready,
)


def find_alert_gauge():
    build_directory = Path(os.environ.get("RANKCAST_BUILD_DIRECTORY", network.binary.parents[1]))
    rules_path = build_directory.parent / "deploy/prometheus/alerts.yml"
    rules = rules_path.read_text() if rules_path.exists() else ""
    match = re.search(r"RankcastPeerUnreachable.*?(rankcast_\w+)", rules, re.DOTALL)
    return match.group(1) if match else "rankcast_routing_neighbors"


def scrape_gauge():
    lines = get_admin_response(router, "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(rf"{gauge_name}\b", line))


network = create_network()
gauge_name = find_alert_gauge()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
network.publish_content(4_000_000, origins)
fetch = start_fetch(network.binary, [router], NAME, "output", "--rate-limit", "8Mbit/s")
time.sleep(0.5)
drain_arguments = ["drain", "--router", router, *NETWORK_KEY_ARGUMENTS]
drain = None if IS_CONTROL else start_rankcast(network.binary, *drain_arguments)
samples = []
while fetch.process.poll() is None:
    samples.append(scrape_gauge())
    time.sleep(0.5)
if drain:
    require_success(drain.wait_for_exit())
    require_success(run_rankcast(network.binary, *drain_arguments, "--cancel"))
time.sleep(2)
final_sample = scrape_gauge()
report_result(
    final_sample >= max(samples),
    f"{gauge_name} is {final_sample:g} with all peers connected, and its maximum was {max(samples):g}",
)

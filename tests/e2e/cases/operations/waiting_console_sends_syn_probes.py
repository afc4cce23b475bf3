"""Detects this fault: a console that waits over UDP multiplies its packet rate when its router crashes.

`channel wait` has a UDP session but no Data, so its path sends the SYN probes that are meant for networks
without UDP. Expected: it sends at most 10 SYNs per second in the outage. CONTROL=1 runs a fetch instead.
"""

import re
import time

from crowd import IS_CONTROL, get_console_address, load_firewall_rules
from harness import (NAME, PUBLISHER_ARGUMENTS, TRUST_ARGUMENTS, create_network, report_result,
                     require_condition, require_success, run_tool)

CHANNEL_NAME = "/cilverne/starfall/stable"
MAX_SYN_RATE_PPS = 10


def read_counters():
    return [int(count) for count in re.findall(r"packets (\d+)", run_tool("nft list table inet faults"))]


def measure_rates_pps(duration_s):
    """Returns the console's rates of all packets and of SYNs."""
    start_counts = read_counters()
    time.sleep(duration_s)
    return [(end - start) / duration_s for start, end in zip(start_counts, read_counters())]


network = create_network()
origins = network.start_origins(2)
network.publish_content(2_000_000, origins)
origin_arguments = [f"--origin={origin}" for origin in origins]
require_success(network.run_command("channel", [], ["set", CHANNEL_NAME, NAME, *origin_arguments,
                                                    *PUBLISHER_ARGUMENTS]))
router = network.start_router("edge", origins)
console_address = get_console_address(0)
load_firewall_rules(f"ip saddr {console_address} counter\nip saddr {console_address} tcp flags syn counter")
paths = [f"{router},source={console_address}"]
if IS_CONTROL:
    console = network.start_fetch(NAME, paths, arguments=["--rate-limit", "500kbit/s"], timeout_s=60)
else:
    console = network.start_command("channel", paths, ["wait", CHANNEL_NAME, "--after", 1, *TRUST_ARGUMENTS],
                                    timeout_s=60)
time.sleep(3)
steady_rate_pps, _ = measure_rates_pps(4)
router.kill_process()
time.sleep(3)
outage_rate_pps, syn_rate_pps = measure_rates_pps(8)
require_condition(console.process.poll() is None, "the console has exited")
report_result(syn_rate_pps <= MAX_SYN_RATE_PPS,
              f"{steady_rate_pps:.1f} packets/s before the crash, {outage_rate_pps:.1f} after it, of which "
              f"{syn_rate_pps:.1f} are SYNs")

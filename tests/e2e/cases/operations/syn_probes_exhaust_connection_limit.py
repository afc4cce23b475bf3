"""Detects this fault: the SYN probes of an outage use up the connection limit of a console's gateway, so the
fetch exits 3 although its router is reachable again.

The gateway permits 256 tracked connections per host, and keeps an unanswered SYN for Linux's default of 120
s. It blocks UDP, and its uplink drops all packets for 18 s during the fetch. Expected: the fetch completes.
CONTROL=1 omits the limit. TRANSPORT=udp permits UDP, and starts the fetch during the outage.
"""

import os
import subprocess
import time

from crowd import IS_CONTROL, get_console_address, load_firewall_rules
from harness import NAME, create_network, report_result, run_tool

CONNECTION_LIMIT = int(os.environ.get("CONNECTION_LIMIT", 256))
FETCH_TIMEOUT_S = int(os.environ.get("FETCH_TIMEOUT_S", 26))
OUTAGE_S = 18
IS_UDP_BLOCKED = os.environ.get("TRANSPORT") != "udp"


def load_gateway_rules(rules):
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input="table inet gateway { chain output { type filter hook output priority 0;\n"
                         f"{rules}\n}}\n}}\n")


def limit_connections():
    """`ct count` would also count repeated SYNs on loopback, so a set holds the source ports."""
    run_tool(f"nft add table inet gateway {{ set connections {{ typeof meta l4proto . th sport; "
             f"size {CONNECTION_LIMIT}; flags dynamic, timeout; timeout 120s; }}; }}")
    load_gateway_rules(f"ip saddr {console_address} add @connections {{ meta l4proto . th sport }} accept\n"
                       f"ip saddr {console_address} counter drop")


def start_fetch():
    return network.start_fetch(NAME, [f"{router},source={console_address}"],
                               arguments=["--rate-limit", "2Mbit/s"], timeout_s=FETCH_TIMEOUT_S)


network = create_network()
run_tool("ip link set lo mtu 1500")
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
router = network.start_router("edge", origins)
console_address = get_console_address(0)
if IS_UDP_BLOCKED:
    load_gateway_rules(f"ip saddr {console_address} meta l4proto udp drop")
if not IS_CONTROL:
    limit_connections()
if IS_UDP_BLOCKED:
    fetch = start_fetch()
    time.sleep(2)
load_firewall_rules(f"ip saddr {console_address} drop\nip daddr {console_address} drop")
if not IS_UDP_BLOCKED:
    fetch = start_fetch()
time.sleep(OUTAGE_S)
run_tool("nft delete table inet faults")
fetch.wait_for_exit(90)
# A later attempt can succeed by chance, with a source port that is already tracked.
has_reached_limit = not IS_CONTROL and "counter packets 0 " not in run_tool("nft list table inet gateway")
report_result(fetch.sha256 == publish.sha256 and not has_reached_limit,
              f"expected exit 0 below the limit, got {fetch.format_outcome()}; {has_reached_limit=}")

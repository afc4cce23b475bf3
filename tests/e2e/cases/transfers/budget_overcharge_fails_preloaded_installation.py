"""Detects this fault: after a complete preload, `fetch --preload --wait` exits 3 with budget to spare.

Trigger: an update of 30 MB, and an IPv4 path whose budget exceeds the IP bytes of the preload by about 1.4%.
The command charges the preload for more header bytes than it has used, so the installation, which has nothing
to download, starts without a budget.
Expected: exit 0, or IP bytes within 128 kB of the budget. CONTROL=1 adds 2 MB to the budget.
"""

import time

from harness import report_result, require_condition, require_success, start_relay, wait_until
from operations import start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

UPDATE_BYTES, HEADER_BYTES, MAX_UNUSED_BYTES = 30_000_000, 28, 128_000
BUDGET_BYTES = 31_850_000 + (2_000_000 if IS_CONTROL else 0)


def record_packet(payload, is_downlink):
    packet_sizes.append(len(payload) + HEADER_BYTES)
    return payload


studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
files = {"game": generate_bytes(1)}
studio.publish_tree("1.0", files)
studio.publish_tree("2.0", {**files, "level": generate_bytes(2, UPDATE_BYTES)}, "--base", get_name("1.0"),
                    "--embargo")
require_success(studio.fetch_name(get_name("1.0"), "output"))
packet_sizes = []
path = f"{start_relay(studio.router, record_packet)},budget={BUDGET_BYTES}"
fetch = start_fetch(studio.network.binary, [path], get_name("2.0"), "output", "--preload", "--wait",
                    "--rate-limit", "30Mbit/s", timeout_s=3)
require_condition(wait_until(lambda: sum(packet_sizes) > UPDATE_BYTES, 30), "the preload has not finished")
time.sleep(6)
require_condition(fetch.process.poll() is None, f"the preload has failed after {sum(packet_sizes)} bytes")
studio.require_command("release", get_name("2.0"))
fetch.wait_for_exit(20)
unused_bytes = BUDGET_BYTES - sum(packet_sizes)
report_result(fetch.exit_code == 0 or unused_bytes <= MAX_UNUSED_BYTES,
              f"{unused_bytes} bytes of the budget are unused, and the fetch gave {fetch.format_outcome()}")

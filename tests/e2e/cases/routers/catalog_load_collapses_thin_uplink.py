"""Detects this fault: the catalog of a restarted router overloads a thin uplink with its own retransmissions.

Promise: timeouts cause no retransmission storm. docs/routing.md, Catalog: each node copies each log.
Trigger: four origins hold 500 names. A router starts behind an uplink of 10 Mbit/s without random loss, whose
round trip and buffer are 20 ms.
Expected: until the router is ready, the origins send at most three times the bytes that they send to a router
with a fast uplink, and that takes at most three times the link's time for those bytes, plus a few seconds.
With CONTROL=1, the uplink's buffer holds 500 ms.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import concurrent.futures
import time
from pathlib import Path

from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, is_ready
from scale import SENT_BYTES_METRIC, get_metrics, list_metric_values

NAME_COUNT, UPLINK_MBPS, TIMEOUT_S = 500, 10, 40


def publish_name(index):
    source = Path(f"build{index}")
    source.write_text(str(index))
    require_success(network.publish_file(source, f"/cilverne/title{index}/1.0", origins, timeout_s=60))


def load_catalog(label, link):
    """Starts a router, and returns the seconds and the origins' bytes until it has all names."""
    start_bytes, start_time = sum(list_metric_values(origins, SENT_BYTES_METRIC)), time.monotonic()
    router = network.start_router(label, [link])
    wait_until(lambda: get_metrics(router).get("rankcast_catalog_names") == NAME_COUNT and is_ready(router),
               TIMEOUT_S)
    result = time.monotonic() - start_time, sum(list_metric_values(origins, SENT_BYTES_METRIC)) - start_bytes
    router.kill_process()
    link.kill_process()
    return result


network = create_network()
origins = network.start_origins(4)
with concurrent.futures.ThreadPoolExecutor(8) as pool:
    list(pool.map(publish_name, range(NAME_COUNT)))
time.sleep(2)
fast_s, fast_bytes = load_catalog("fast", network.add_link(origins[0], 1000, 20))
require_condition(fast_s < TIMEOUT_S, "the router with a fast uplink did not load the catalog")
thin_s, thin_bytes = load_catalog(
    "thin", network.add_link(origins[1], UPLINK_MBPS, 20, buffer_ms=500 if IS_CONTROL else 20))
link_s = 8e-6 * fast_bytes / UPLINK_MBPS
report_result(thin_bytes <= 3 * fast_bytes and thin_s <= 3 * link_s + 3 + fast_s,
              f"the origins sent {thin_bytes / 1e6:.1f} MB in {thin_s:.1f} s for a catalog of "
              f"{fast_bytes / 1e6:.1f} MB, which needs {link_s:.1f} s")

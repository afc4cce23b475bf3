"""Detects this fault: over TCP with 10% independent loss, about 1 in 100 fetches of 15 MB takes more than
twice its loss-free time.

The links have 100 Mbit/s and 40 ms, and drop UDP. The router is warm. The case needs the build target
tun_link_benchmark.

Expected: none of 300 fetches exceeds twice the loss-free median. CONTROL=1 runs 30 fetches without loss.
"""

import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    NAME,
    NETWORK_KEY_ARGUMENTS,
    ClientNamespace,
    create_network,
    mount_tmpfs,
    report_result,
    require_condition,
    require_success,
    require_trigger,
    run_tool,
)
from operations import IS_CONTROL

MAX_LATE_RATIO = 0.05


def measure_fetch_times_s(link_index, loss_rate, fetch_count):
    device, subnet = f"link{link_index}", f"198.18.{link_index}"
    options = f"--rate-mbps=100 --rtt-ms=40 --buffer-ms=40 --udp=blocked --loss-rate={loss_rate}".split()
    link = subprocess.Popen(
        [link_program, "server", "client", device, f"--seed={link_index}", *options], stdout=subprocess.PIPE
    )
    require_condition(link.stdout.readline(), f"{device} did not start")
    for host, prefix in enumerate(("", client.prefix), start=1):
        run_tool(f"{prefix} ip address add {subnet}.{host}/24 dev {device}")
        run_tool(f"{prefix} ip link set {device} mtu 1500 txqueuelen 4096 up")
    times_s = []
    for _ in range(fetch_count):
        output = Path(f"outputs/{link_index}")
        fetch = network.fetch_name(
            NAME, [f"{subnet}.1:{router.port}"], output, timeout_s=60, prefix=client.prefix
        )
        times_s.append(require_success(fetch).elapsed_s)
        output.unlink()
    link.terminate()
    counters = json.loads(link.communicate()[0])["downlink"]
    late_ratio = counters["late_packets"] / counters["packets"]
    require_trigger(late_ratio <= MAX_LATE_RATIO, f"{late_ratio:.1%} of the packets were late")
    return times_s


network = create_network(case_timeout_s=900)
link_program = network.binary.parents[1] / "bench/bin/tun_link_benchmark"
require_condition(link_program.exists(), f"{link_program} is not built")
client = ClientNamespace()
mount_tmpfs("/run", 1 << 20)
run_tool("ip netns attach server 1")
run_tool(f"ip netns attach client {client.process.pid}")
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 27)
origins = network.start_origins(2)
network.publish_content(15_000_000, origins)
router = network.add_router("edge", origins, {"listen": "0.0.0.0:{port}", "admin": "0.0.0.0:{port}"})
router.start_process()
require_success(network.run_command("prefetch", [], [NAME, "--router", router, *NETWORK_KEY_ARGUMENTS]))

baseline_s = statistics.median(measure_fetch_times_s(1, 0, 5))
loss_rate, fetches_per_link = (0, 10) if IS_CONTROL else (0.1, 100)
with ThreadPoolExecutor(3) as pool:
    runs = pool.map(lambda index: measure_fetch_times_s(index, loss_rate, fetches_per_link), (2, 3, 4))
    ratios = sorted(time_s / baseline_s for times_s in runs for time_s in times_s)
slow_count = sum(ratio > 2 for ratio in ratios)
report_result(
    slow_count == 0,
    f"expected none of {len(ratios)} fetches above twice the loss-free {baseline_s:.2f} s, got {slow_count} "
    f"(median ratio {statistics.median(ratios):.2f}, maximum {ratios[-1]:.2f})",
)

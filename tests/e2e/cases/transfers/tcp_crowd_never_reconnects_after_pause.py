"""Detects this fault: after a router has been paused for 15 s, its TCP consoles never connect again, and
their fetches exit 3.

Expected: every fetch continues after SIGCONT, and none exits 3. CONTROL=1 omits the pause.
"""

import os
import resource
import signal
import time
from pathlib import Path

from harness import NAME, create_network, mount_tmpfs, report_result, require_condition, run_tool, wait_until
from crowd import IS_CONTROL, get_console_address, load_firewall_rules, read_metrics

CONSOLE_COUNT = int(os.environ.get("CONSOLE_COUNT", 300))
PAUSE_S = float(os.environ.get("PAUSE_S", 15))
FETCH_TIMEOUT_S = 60  # The default.


def count_client_faces():
    return read_metrics(admin_address)['rankcast_faces{role="client"}']


def count_closed_connections():
    return sum(
        value
        for key, value in read_metrics(admin_address).items()
        if key.startswith("rankcast_tcp_connections_closed_total")
    )


def get_accept_queue_length():
    return int(run_tool(f"ss -Hltn sport = :{router.port}").split()[1])


network = create_network()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_tool("ip link set lo mtu 1500")
origins = network.start_origins(2)
publish = network.publish_content(2_000_000, origins)
admin_address = "127.0.0.1:6999"
router = network.start_router("edge", origins, {"admin": admin_address})
# The router gets a core of its own, so that the consoles' CPU load cannot lower its accept rate.
router_cpu, *console_cpus = sorted(os.sched_getaffinity(0))
require_condition(len(console_cpus) >= 7, "the case needs 8 idle cores")
for task in Path(f"/proc/{router.process.pid}/task").iterdir():
    os.sched_setaffinity(int(task.name), [router_cpu])
os.sched_setaffinity(0, console_cpus)
load_firewall_rules(f"ip saddr != 127.0.0.1 udp dport {router.port} drop")
Path("outputs").mkdir()
mount_tmpfs("outputs", 2 << 30)
fetches = []
for index in range(CONSOLE_COUNT):
    fetches.append(
        network.start_fetch(
            NAME,
            [f"{router},source={get_console_address(index, link_index)}" for link_index in range(2)],
            Path(f"outputs/{index}"),
            ["--rate-limit", "1Mbit/s"],
            timeout_s=FETCH_TIMEOUT_S,
        )
    )
    time.sleep(0.01)
require_condition(
    wait_until(lambda: count_client_faces() >= 1.9 * CONSOLE_COUNT, 10),
    f"only {count_client_faces():.0f} of {2 * CONSOLE_COUNT} paths have connected",
)
time.sleep(1)
if not IS_CONTROL:
    router.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    router.process.send_signal(signal.SIGCONT)
resume_time = time.monotonic()
while not wait_until(lambda: all(fetch.process.poll() is not None for fetch in fetches), 5):
    elapsed_s = time.monotonic() - resume_time
    print(
        f"{elapsed_s:3.0f} s after the pause: {count_client_faces():.0f} client faces,"
        f" {get_accept_queue_length()} connections in the accept queue,"
        f" {count_closed_connections():.0f} closed"
    )
    if elapsed_s > 80:
        break
failures = [fetch for fetch in fetches if fetch.wait_for_exit(0.01).sha256 != publish.sha256]
if failures:
    print(failures[0].format_outcome())
report_result(not failures, f"expected {CONSOLE_COUNT} complete fetches, got {CONSOLE_COUNT - len(failures)}")

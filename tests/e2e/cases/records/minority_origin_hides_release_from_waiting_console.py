"""Detects this fault: waiting consoles miss a release if their router is cut off with one origin, despite
another router.

Expected: both commands move to the second router, and exit 0. With CONTROL=1, the partition separates the
router from all origins.
"""

import subprocess
import time

from harness import TRUST_ARGUMENTS, create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, run_studio_command, start_fetch, start_rankcast, wait_until_ready
from studio import get_name


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins[1:], *arguments))


def start_partition(site_ports, other_ports):
    rules = [
        f"add rule inet faults input udp sport {source} udp dport {target} drop\n"
        for source, target in ((site_ports, other_ports), (other_ports, site_ports))
    ]
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=(
            "add table inet faults\nadd chain inet faults input { type filter hook input priority 0; }\n"
            + "".join(rules)
        ),
    )


network = create_network()
origins = network.start_origins(3)
first_router = network.start_router("first", origins)
second_router = network.start_router("second", origins)
wait_until_ready(*origins, first_router, second_router)
channel_name = get_name("stable")
run_command("publish", network.create_source(100_000), get_name("1.0"))
run_command("publish", network.create_source(100_000), get_name("2.0"), "--embargo")
run_command("channel", "set", channel_name, get_name("1.0"))
switch = run_command("channel", "set", channel_name, get_name("2.0"), "--at-release")
version = switch.result["channel_version"]

path = f"{first_router},{second_router}"
commands = [
    start_rankcast(
        network.binary,
        "channel",
        "wait",
        channel_name,
        "--after",
        version - 1,
        "--via",
        path,
        *TRUST_ARGUMENTS,
        "--deadline",
        20,
    ),
    start_fetch(network.binary, [path], get_name("2.0"), "output", "--wait", "--deadline", 20),
]
time.sleep(2)
require_condition(all(command.process.poll() is None for command in commands), "a command does not wait")
site_ports = {first_router.port} if IS_CONTROL else {first_router.port, origins[0].port}
start_partition(site_ports, {daemon.port for daemon in [*origins, second_router]} - site_ports)
run_command("release", get_name("2.0"))
new_fetch = start_fetch(network.binary, [path], channel_name, "new-output").wait_for_exit()
print("a new fetch over the same path gets", new_fetch.result.get("name"))
for command in commands:
    command.wait_for_exit()
report_result(
    all(command.exit_code == 0 for command in commands),
    "expected exit 0 twice, got " + " and ".join(command.format_outcome() for command in commands),
)

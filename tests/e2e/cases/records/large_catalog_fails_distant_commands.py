"""Detects this fault: with a large catalog, a round trip of 150 ms and default timeouts, a command fails or a
wiped origin does not catch up.

Expected: `list`, `release`, `unpublish` and a channel fetch through a restarted router exit 0, and a wiped
origin becomes ready. CHANNEL_COUNT selects the size, 100 by default. Every tenth name has 512 bytes.
10,000 channels need CASE_TIMEOUT_S=1500.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TRUST_ARGUMENTS, create_network, report_result, require_success, wait_until
from operations import is_ready, replace_disk, run_rankcast, run_studio_command, wait_until_ready
from studio import flip_scattered_bits, generate_bytes, write_tree

CHANNEL_COUNT = int(os.environ.get("CHANNEL_COUNT", "100"))
DEFAULT_TIMEOUT_S = 60
LOAD_TIMEOUT_S = 60 + CHANNEL_COUNT / 20


def run_command(*arguments, addresses=None):
    return run_studio_command(network.binary, addresses or origins, *arguments, timeout_s=DEFAULT_TIMEOUT_S)


def set_channel(index):
    name = f"/game/branch-{index}-".ljust(512 if index % 10 == 0 else 0, "x")
    require_success(run_command("channel", "set", name, "/game/1"))


network = create_network()
origins = network.add_origins(3)
for index, origin in enumerate(origins):
    for peer in origins[:index]:
        network.connect_daemons(origin, peer, 100, 2)
    origin.start_process()
for index, arguments in enumerate(([], ["--base", "/game/1", "--embargo"], ["--base", "/game/1"]), 1):
    source = write_tree(f"source{index}", {"game": flip_scattered_bits(generate_bytes(0, 600_000), index)})
    require_success(run_command("publish", source, f"/game/{index}", *arguments))
with ThreadPoolExecutor(6) as pool:
    list(pool.map(set_channel, range(CHANNEL_COUNT)))

links = [network.add_link(origin, 100, 150) for origin in origins]
router = network.start_router("edge", links)
wait_until_ready(router, timeout_s=LOAD_TIMEOUT_S)
router.restart_process()
client_arguments = ["--via", router, *TRUST_ARGUMENTS]
commands = {
    "fetch": run_rankcast(network.binary, "fetch", "/game/branch-1-", "--output", "game", *client_arguments),
    "list": run_rankcast(network.binary, "list", "/game", *client_arguments),
    "release": run_command("release", "/game/2", addresses=links),
    "unpublish": run_command("unpublish", "/game/3", addresses=links),
}
origins[2].settings["peer"] = [link.address for link in links[:2]]
replace_disk(origins[2])
start_time = time.monotonic()
has_caught_up = wait_until(lambda: is_ready(origins[2]), LOAD_TIMEOUT_S)
results = [f"{kind}: exit {item.exit_code} after {item.elapsed_s:.0f} s" for kind, item in commands.items()]
report_result(
    has_caught_up and all(command.exit_code == 0 for command in commands.values())
    and len(commands["list"].result["channels"]) == CHANNEL_COUNT,
    f"{', '.join(results)}; wiped origin ready: {has_caught_up} after {time.monotonic() - start_time:.0f} s",
)

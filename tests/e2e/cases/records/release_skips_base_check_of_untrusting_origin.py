"""Detects this fault: `release` ignores a base under embargo if the nearest origin does not trust the
publisher key yet.

Expected: `release` exits 2, because it would reveal the base. With CONTROL=1, the third origin reloads
too.
"""

import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_fetch, run_studio_command, wait_until_ready
from studio import generate_bytes, get_name, write_tree


def run_command(*arguments):
    return run_studio_command(network.binary, addresses, *arguments, key_directory="new")


network = create_network()
network.generate_keys("new")
origins = network.start_origins(3)
wait_until_ready(*origins)
addresses = [*(network.add_link(origin, 100, 30) for origin in origins[:2]), origins[2]]
for origin in origins if IS_CONTROL else origins[:2]:
    origin.reload_trust(["keys", "new"])
time.sleep(0.5)
files = {"common": generate_bytes(1, 600_000), "story": generate_bytes(2)}
require_success(run_command("publish", write_tree("base", files), get_name("2.0"), "--embargo"))
require_success(
    run_command(
        "publish",
        write_tree("fix", {**files, "story": generate_bytes(3)}),
        get_name("3.0"),
        "--embargo",
        "--base",
        get_name("2.0"),
    )
)
print("names in `embargoes`:", len(run_command("embargoes").result.get("publications", [])))
release = run_command("release", get_name("3.0"))
fetch = run_fetch(network.binary, origins[:2], get_name("3.0"), "output", key_directories=["new"])
report_result(
    release.exit_code != 0 and fetch.exit_code == 5,
    f"expected exit 2 and 5; release: {release.format_outcome()}; fetch: {fetch.format_outcome()}",
)

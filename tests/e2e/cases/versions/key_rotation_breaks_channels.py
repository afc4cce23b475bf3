"""Detects this fault: the documented replacement of a publisher key makes every channel unusable.

Expected: the channel is fetchable after step 3. The script also runs `channel set` with the new key if
the section "Rotating keys" of the source tree's manual names it, or if `list` reports the old key for the
channel. With CONTROL=1, it always does so.
"""

import json
import os
import time
from pathlib import Path

from harness import create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    get_admin_response,
    reload_daemon,
    run_fetch,
    run_rankcast,
    run_studio_command,
    wait_until_ready,
)

NAME, CHANNEL = "/cilverne/starfall/1.9", "/cilverne/starfall/stable"


def does_manual_name_channels():
    build_directory = Path(os.environ.get("RANKCAST_BUILD_DIRECTORY", network.binary.parents[1]))
    manual_path = build_directory.parent / "docs/deployment.md"
    return (
        manual_path.exists()
        and "channel" in manual_path.read_text().split("## Rotating keys")[-1].split("\n## ")[0]
    )


def reload_trust(key_directories):
    for daemon in (*origins, router):
        reload_daemon(daemon, trust=[f"{directory}/publisher.pub" for directory in key_directories])
    time.sleep(1)


network = create_network()
network.generate_keys("new-keys")
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
source = network.create_source(1_000_000)
old_key = require_success(run_studio_command(network.binary, origins, "publish", source, NAME)).result[
    "publisher_key"
]
require_success(run_studio_command(network.binary, origins, "channel", "set", CHANNEL, NAME))

reload_trust(["keys", "new-keys"])
require_success(
    run_studio_command(network.binary, origins, "publish", source, NAME, key_directory="new-keys")
)
listing = require_success(run_rankcast(network.binary, "list", "--via", router)).result
lists_old_key = old_key in json.dumps(listing)
if IS_CONTROL or lists_old_key or does_manual_name_channels():
    require_success(
        run_studio_command(network.binary, origins, "channel", "set", CHANNEL, NAME, key_directory="new-keys")
    )
reload_trust(["new-keys"])

require_success(run_fetch(network.binary, [router], NAME, "by-name", key_directories=["keys", "new-keys"]))
fetch = run_fetch(network.binary, [router], CHANNEL, "by-channel", key_directories=["keys", "new-keys"])
report_result(
    fetch.exit_code == 0,
    (
        f"list showed the old key: {lists_old_key}; /readyz {get_admin_response(router, '/readyz')[0]};"
        f" expected exit 0 for {CHANNEL}, got {fetch.format_outcome()}"
    ),
)

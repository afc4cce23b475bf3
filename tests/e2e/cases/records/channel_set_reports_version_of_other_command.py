"""Detects this fault: `channel set` reports the version of another command's change, with its own target.

Expected: each command prints the version that `channel history` lists for its target. With CONTROL=1,
they run in turn.
"""

import os
import subprocess
import time

from harness import (
    PUBLISHER_ARGUMENTS,
    TRUST_ARGUMENTS,
    Command,
    create_network,
    report_result,
    require_success,
)
from builds import publish_build, run_rankcast, run_studio_command

CHANNEL = "/game/stable"
network = create_network()
origins = network.start_origins(4)
router = network.start_router("edge", origins)
links = [network.add_link(origin, 100, 700) for origin in origins]
for version in (1, 2, 3):
    publish_build(network, network.create_source(1000), f"/game/{version}", origins)
require_success(run_studio_command(network, origins, "channel", "set", CHANNEL, "/game/1"))
remote_set = Command(
    "channel set",
    subprocess.Popen(
        [
            network.binary,
            "channel",
            "set",
            CHANNEL,
            "/game/2",
            *PUBLISHER_ARGUMENTS,
            "--json",
            *(f"--origin={link}" for link in links),
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ),
    time.monotonic(),
)
require_success(
    run_rankcast(
        network, "channel", "wait", CHANNEL, "--after", 1, "--via", router, *TRUST_ARGUMENTS, "--deadline", 30
    )
)
if os.environ.get("CONTROL") == "1":
    remote_set.process.wait()
local_set = require_success(run_studio_command(network, origins, "channel", "set", CHANNEL, "/game/3"))
require_success(remote_set.wait_for_exit())
changes = require_success(run_studio_command(network, origins, "channel", "history", CHANNEL)).result[
    "changes"
]
history = [(change["channel_version"], change["name"]) for change in changes]
reported = [
    (command.result["channel_version"], command.result["name"]) for command in (remote_set, local_set)
]
report_result(
    all(change in history for change in reported), f"the commands report {reported}; the history is {history}"
)

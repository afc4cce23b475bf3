#!/usr/bin/env python3
"""`channel set --at-release` points the live channel to a name that was unpublished without --force.

The live channel points to 1.9. A `channel set` to 1.9.1 and the only origin of three that has its vote are
killed. `unpublish 1.9.1` succeeds without --force, and the origin returns. Later, the runbook's
`channel set --at-release` to 2.0 completes the old vote, keeps its target, and exits 0.
Expected: the live channel stays on 1.9 until the release, so a fetch exits 0.
CONTROL=1 kills the origin without a `channel set`.
"""

import time

from harness import (PUBLISHER_ARGUMENTS, TRUST_ARGUMENTS, create_network, report_result, require_condition,
                     require_success, require_trigger)
from origin_support import IS_CONTROL, wait_until_current
from studio import generate_bytes, get_name, write_tree

CHANNEL = get_name("stable")

network = create_network()
origins = first, second, third = network.add_origins(3)
first.settings["peer"] = [second.address]
peer_links = [network.connect_daemons(third, peer, 100, 300) for peer in (first, second)]
for origin in origins:
    origin.start_process()
router = network.start_router("edge", [first, second])
require_condition(wait_until_current(origins), "the origins did not reach the voting state 'current'")


def start_studio_command(named_origins, kind, *arguments):
    origin_arguments = [f"--origin={origin}" for origin in named_origins]
    return network.start_command(kind, [], [*arguments, *origin_arguments, *PUBLISHER_ARGUMENTS],
                                 timeout_s=20)


def require_studio_command(named_origins, kind, *arguments):
    return require_success(start_studio_command(named_origins, kind, *arguments).wait_for_exit())


def publish_version(label, *arguments):
    source = write_tree(f"source-{label}", {"game": generate_bytes(label)})
    require_studio_command([first, second], "publish", source, get_name(label), "--quiet", *arguments)


def has_vote(origin):
    return any((origin.store / "records").glob("*.vote"))


def fetch_channel(output):
    return network.run_command("fetch", [router], [CHANNEL, *TRUST_ARGUMENTS, "--output", output, "--quiet"])


publish_version("1.9")
publish_version("1.9.1")
publish_version("2.0", "--embargo")
require_studio_command(origins, "channel", "set", CHANNEL, get_name("1.9"))
time.sleep(1)

if not IS_CONTROL:
    change = start_studio_command([third], "channel", "set", CHANNEL, get_name("1.9.1"))
    while not has_vote(third):
        exit_code = change.process.poll()
        require_condition(not exit_code, f"`channel set` exited {exit_code}")
        require_trigger(exit_code is None, "`channel set` ended before its vote was observed")
        time.sleep(0.002)
    change.process.kill()
for link in peer_links:
    link.kill_process()
time.sleep(0.2)
third.kill_process()
require_trigger(not (has_vote(first) or has_vote(second)), "the vote has reached a second origin")
require_studio_command([first, second], "unpublish", get_name("1.9.1"))

for link in peer_links:
    link.start_process()
third.start_process()
require_condition(wait_until_current(origins), "the third origin did not catch up")
time.sleep(1)
require_success(fetch_channel("first-console"))

schedule = require_studio_command(origins, "channel", "set", CHANNEL, get_name("2.0"), "--at-release")
fetch = fetch_channel("second-console")
report_result(fetch.exit_code == 0,
              f"`channel set --at-release` ended with {schedule.format_outcome()}, and a fetch of the live "
              f"channel then with {fetch.format_outcome()}")

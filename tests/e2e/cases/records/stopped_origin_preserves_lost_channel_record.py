"""Detects this fault: after a restore of all origins, consoles behind an edge router install a lost version
while one of three origins is down.

Trigger: 1.1 is published and the channel is set to it after the backup. The origins are restored, two of them
start, and the parent router restarts. The edge router keeps running, with the lost record that points to 1.1.

Expected: a new console installs 1.0 through the edge router, as it does through the parent router.
With CONTROL=1, all three origins start.
"""

import shutil

from harness import create_network, report_result, require_condition, require_success, run_tool, wait_until
from operations import IS_CONTROL, read_tree, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history
from studio import generate_bytes, get_name, write_tree

network = create_network()
binary, channel = network.binary, get_name("stable")
origins = network.start_origins(3)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, parent, edge)
fetches = []


def publish_version(label):
    source = write_tree(f"build-{label}", {"game.pak": generate_bytes(label)})
    for arguments in (("publish", source), ("channel", "set", channel)):
        require_success(run_studio_command(binary, origins, *arguments, get_name(label), timeout_s=30))


def can_install_version(router, label):
    # Each console has its own directory, because the records of channels are saved beside the output.
    directory = f"console{len(fetches)}"
    run_tool(f"mkdir {directory}")
    fetches.append(run_fetch(binary, [router], channel, f"{directory}/game", timeout_s=3))
    return fetches[-1].exit_code == 0 and read_tree(f"{directory}/game") == read_tree(f"build-{label}")


def require_installation(router, label):
    require_condition(wait_until(lambda: can_install_version(router, label), 60),
                      f"expected {label} via {router.label}, got {fetches[-1].format_outcome()}")


publish_version("1.0")
require_installation(edge, "1.0")
wait_until_ready(*origins)
for origin in origins:
    stop_daemon(origin)
    run_tool(f"cp -a {origin.store} backup-{origin.label}")
    origin.start_process()
    wait_until_ready(*origins)
publish_version("1.1")
require_installation(edge, "1.1")

for daemon in [*origins, parent]:
    stop_daemon(daemon)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
for daemon in [*(origins if IS_CONTROL else origins[:2]), parent]:
    daemon.start_process()
recover_history(origins if IS_CONTROL else origins[:2], "--allow-missing-origins")
require_installation(parent, "1.0")
has_installed = wait_until(lambda: can_install_version(edge, "1.0"), 5)
report_result(has_installed, f"expected 1.0 via the edge router, got {fetches[-1].format_outcome()} "
                             f"with the name {(fetches[-1].result or {}).get('name')}")

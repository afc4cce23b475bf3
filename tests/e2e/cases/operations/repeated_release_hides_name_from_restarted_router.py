"""Detects this fault: after a key rotation, a restarted router forgets a name that its disk cache has.

Trigger: a version has been signed again with the new key. A release job that still has the old key repeats
its `release`, which exits 0 and changes nothing that `list` shows. The old key is then removed, and the
router restarts while no origin is reachable.

Expected: the router serves the version from its disk cache. With CONTROL=1, `release` is not repeated.
"""

import time
from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success, run_tool
from operations import (IS_CONTROL, restart_daemon, run_fetch, run_rankcast, run_studio_command, stop_daemon,
                        wait_until_ready)
from studio import generate_bytes, get_name, write_tree

network = create_network()
binary, name = network.binary, get_name("2.0")
Path("new").mkdir()
run_tool("openssl genpkey -algorithm ed25519 -out new/publisher.key")
run_tool("openssl pkey -pubout -in new/publisher.key -out new/publisher.pub")
trust = {"trust": ["keys/publisher.pub", "new/publisher.pub"]}
origins = network.start_origins(2, trust)
router = network.start_router("edge", origins,
                              {**trust, "disk-cache": "edge/cache", "disk-cache-size": "64MiB"})
wait_until_ready(*origins, router)
source = write_tree("build", {"game.pak": generate_bytes(1)})

require_success(run_studio_command(binary, origins, "publish", source, name, "--embargo"))
require_success(run_studio_command(binary, origins, "release", name))
require_success(run_studio_command(binary, origins, "publish", source, name, "--trust", "keys/publisher.pub",
                                   key_directory="new"))
if not IS_CONTROL:
    require_success(run_studio_command(binary, origins, "release", name))
for daemon in (*origins, router):
    daemon.reload_trust(["new"])
require_success(run_rankcast(binary, "prefetch", name, "--quiet", "--via", router, *NETWORK_KEY_ARGUMENTS))
require_success(run_fetch(binary, [router], name, "first", key_directories=["new"]))
time.sleep(2)  # The router stores its records once per second.

for origin in origins:
    stop_daemon(origin)
restart_daemon(router)
fetch = run_fetch(binary, [router], name, "second", key_directories=["new"], timeout_s=6)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")

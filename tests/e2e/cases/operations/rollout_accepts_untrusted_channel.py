"""Detects this fault: `prefetch` and `rollout` report a warm router for a channel that it refuses to serve.

Trigger: a rotation of the publisher key signs the target again, but forgets the channel.

Expected: both commands fail, as the fetch does. With CONTROL=1, the channel is signed again, and all succeed.
"""

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_condition
from harness import require_success, wait_until
from operations import IS_CONTROL, reload_daemon, run_fetch, run_rankcast, run_studio_command
from operations import wait_until_ready

CHANNEL = "/cilverne/starfall/stable"

network = create_network()
network.generate_keys("new-keys")
origins = network.add_origins(2, {"peer": ["127.0.0.1:7000", "127.0.0.1:7001"]})
router = network.add_router("edge", origins)
for daemon in (*origins, router):
    daemon.settings["trust"] = ["keys/publisher.pub", "new-keys/publisher.pub"]
    daemon.start_process()
wait_until_ready(*origins, router)
source = network.create_source(100_000)
require_success(run_studio_command(network.binary, origins, "publish", source, NAME,
                                   key_directory="new-keys"))
require_success(run_studio_command(network.binary, origins, "channel", "set", CHANNEL, NAME,
                                   key_directory="new-keys" if IS_CONTROL else "keys"))
for daemon in (*origins, router):
    reload_daemon(daemon, trust=["new-keys/publisher.pub"])


def fetch_channel():
    return run_fetch(network.binary, [router], CHANNEL, "output", key_directories=["keys", "new-keys"])


require_condition(wait_until(lambda: fetch_channel().exit_code == (0 if IS_CONTROL else 5), 20),
                  "the router has not applied its new trust")
exit_codes = [
    run_rankcast(network.binary, *arguments, CHANNEL, "--via", router, *NETWORK_KEY_ARGUMENTS).exit_code
    for arguments in (["prefetch", "--quiet", "--timeout", 2], ["rollout"])
]
report_result(all((exit_code == 0) == IS_CONTROL for exit_code in exit_codes), f"exit codes: {exit_codes}")

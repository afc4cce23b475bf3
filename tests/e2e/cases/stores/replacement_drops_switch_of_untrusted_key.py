"""Detects this fault: replacing the disks one at a time loses a scheduled switch whose key is out of `trust`
meanwhile.

Each replacement copies the partner's content, release key and channel, and reports that it is ready. After
the key is trusted again, `release` exits 0, and the channel stays on the old version.

Expected: the channel resolves to the released version, or a replacement does not report that it is ready.
With CONTROL=1, the key is trusted again before the replacements.
"""

import time

from harness import create_network, report_result, require_success, wait_until
from operations import IS_CONTROL, is_ready, replace_disk, run_fetch, run_studio_command, wait_until_ready

CHANNEL, OLD_NAME, NEW_NAME = "/partner/game/stable", "/partner/game/1.0", "/partner/game/2.0"


def reload_trust(key_directories):
    for origin in origins:
        origin.reload_trust(key_directories)
    time.sleep(1)


def run_partner_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments, key_directory="partner"))


def fetch_target_name():
    fetch = run_fetch(network.binary, origins, CHANNEL, "output", key_directories=["partner"])
    return require_success(fetch).result["name"]


network = create_network()
network.generate_keys("partner")
origins = network.start_origins(3, {"trust": ["keys/publisher.pub", "partner/publisher.pub"]})
wait_until_ready(*origins)
network.publish_content(100_000, origins)
run_partner_command("publish", network.create_source(100_000), OLD_NAME)
run_partner_command("publish", network.create_source(100_000), NEW_NAME, "--embargo")
run_partner_command("channel", "set", CHANNEL, OLD_NAME)
run_partner_command("channel", "set", CHANNEL, NEW_NAME, "--at-release")
reload_trust(["keys"])
if IS_CONTROL:
    reload_trust(["keys", "partner"])
for origin in origins:
    replace_disk(origin)
    if not wait_until(lambda: is_ready(origin), 10):
        report_result(True, f"the replacement of {origin.label} does not report that it is ready")
    time.sleep(2)
reload_trust(["keys", "partner"])
run_partner_command("release", NEW_NAME)
report_result(wait_until(lambda: fetch_target_name() == NEW_NAME, 5),
              f"expected {CHANNEL} to resolve to {NEW_NAME}, got {fetch_target_name()}")

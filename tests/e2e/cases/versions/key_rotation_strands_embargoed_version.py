"""Detects this fault: a version that is under embargo during the replacement of a publisher key becomes
unfetchable later.

Expected: a version that `info` shows under the new key is fetchable without the old key. With CONTROL=1,
the version is published again after its release.
"""

import time

from harness import create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    get_admin_response,
    read_tree,
    reload_daemon,
    run_fetch,
    run_rankcast,
    run_studio_command,
    wait_until_ready,
)
from tree_network import generate_bytes, write_tree

BASE_NAME, NAME = "/cilverne/starfall/1.9", "/cilverne/starfall/2.0"


def reload_trust(key_directories):
    for daemon in (*origins, router):
        reload_daemon(daemon, trust=[f"{directory}/publisher.pub" for directory in key_directories])
    time.sleep(1)


def run_with_new_key(*arguments):
    return run_studio_command(network.binary, origins, *arguments, key_directory="new-keys")


network = create_network()
network.generate_keys("new-keys")
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
base_files = {f"asset{index}": generate_bytes(index, 2_000_000) for index in range(6)}
files = {**base_files, "patch": generate_bytes("patch")}
publish_arguments = ["publish", write_tree("build", files), NAME, "--base", BASE_NAME, "--embargo"]
require_success(
    run_studio_command(network.binary, origins, "publish", write_tree("base", base_files), BASE_NAME)
)
require_success(run_studio_command(network.binary, origins, *publish_arguments))

reload_trust(["keys", "new-keys"])
new_key = require_success(run_with_new_key("publish", "base", BASE_NAME)).result["publisher_key"]
republish = run_with_new_key(*publish_arguments, "--trust", "keys/publisher.pub")
require_success(run_with_new_key("release", NAME))
has_new_key = (
    require_success(run_rankcast(network.binary, "info", NAME, "--via", router)).result["publisher_key"]
    == new_key
)
if IS_CONTROL or not has_new_key:
    require_success(run_with_new_key(*publish_arguments, "--trust", "keys/publisher.pub"))
reload_trust(["new-keys"])
require_success(run_fetch(network.binary, [router], NAME, "before", key_directories=["keys", "new-keys"]))
unpublish = require_success(run_with_new_key("unpublish", BASE_NAME))
time.sleep(1)

fetch = run_fetch(network.binary, [router], NAME, "after", key_directories=["keys", "new-keys"])
report_result(
    fetch.exit_code == 0 and read_tree("after") == files,
    (
        f"step 2 under embargo exited {republish.exit_code}; info showed the new key: {has_new_key};"
        f" unpublish of the base: {unpublish.format_outcome()}; /readyz"
        f" {get_admin_response(router, '/readyz')[0]}; expected exit 0 for {NAME}, got"
        f" {fetch.format_outcome()}"
    ),
)

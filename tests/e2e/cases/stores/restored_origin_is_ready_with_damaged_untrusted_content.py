"""Detects this fault: a restored origin is ready although it has found the content of a removed key damaged.

Trigger: a backup of the running origin reads a content file during its upload, and the records after the
publish. The key of that name is out of `trust` during the restore. Both origins are ready, so the operator
replaces the disk of the other one, which has the only intact copy, and then trusts the key again.

Expected: the restored origin is not ready before its repair, or the name survives. With CONTROL=1, the key
stays trusted.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import create_network, hash_file, report_result, require_condition, require_success, wait_until
from operations import (
    IS_CONTROL,
    get_status,
    is_ready,
    replace_disk,
    run_fetch,
    start_rankcast,
    stop_daemon,
    wait_until_ready,
)

PARTNER_NAME = "/partner/game/1.0"


def reload_trust(key_directories):
    for origin in origins:
        origin.reload_trust(key_directories)
    time.sleep(1)


def count_stored_bytes(origin):
    return sum(transfer["stored_bytes"] for transfer in get_status(origin)["transfers"])


network = create_network()
network.generate_keys("partner")
origins = restored, replaced = network.start_origins(
    2, {"trust": ["keys/publisher.pub", "partner/publisher.pub"]}
)
wait_until_ready(*origins)
network.publish_content(1_000_000, origins)

source = network.create_source(20_000_000)
publish = start_rankcast(
    network.binary,
    *("publish", source, PARTNER_NAME, "--quiet"),
    *("--key", "partner/publisher.key", "--network-key", "keys/network.key"),
    *(f"--origin={network.add_link(origin, 40, 10)}" for origin in origins),
)
require_condition(wait_until(lambda: count_stored_bytes(restored) > 0, 10), "the upload did not start")

# The pipe is a slow backup medium: tar blocks in the last content file until the archive is read further.
prefix_bytes = sum(map(os.path.getsize, restored.store.glob("content/*.data"))) - 100_000
tar = subprocess.Popen(
    ["tar", "--create", "--sort=name", "--directory", restored.directory, "store"], stdout=subprocess.PIPE
)
archive = tar.stdout.read(prefix_bytes)
require_condition(publish.process.poll() is None, "the publish ended before tar had read its content")
require_success(publish.wait_for_exit())
archive += tar.stdout.read()
tar.wait()

if not IS_CONTROL:
    reload_trust(["keys"])
stop_daemon(restored)
shutil.rmtree(restored.store)
subprocess.run(["tar", "--extract", "--directory", restored.directory], input=archive, check=True)
restored.start_process()
time.sleep(2)
if not wait_until(lambda: is_ready(restored), 5):
    report_result(True, "the restored origin does not report that it is ready")
store = get_status(restored)["store"]

replace_disk(replaced)
wait_until(lambda: is_ready(replaced), 3)
reload_trust(["keys", "partner"])
fetch = run_fetch(network.binary, origins, PARTNER_NAME, "output", key_directories=["partner"], timeout_s=5)
report_result(
    fetch.exit_code == 0 and hash_file(Path("output")) == hash_file(source),
    f"the restored origin was ready with {len(store['damaged_contents'])} damaged contents in its status;"
    f" expected exit 0 after the replacement, got {fetch.format_outcome()}",
)

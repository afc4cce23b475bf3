"""Detects this fault: an origin that `rsync -a` restores in place does not verify its content.

Trigger: a backup of the running origin reads a content file that has holes, and then the records of the
publish that has filled them. No name changes until the restore, so rsync skips the files of `fingerprint/`,
and the origin takes its store for intact. Both origins are ready, and the operator replaces the other disk.

Expected: the restored origin verifies and repairs the content before it is ready, and the name survives the
replacement. With CONTROL=1, the store is deleted before the same rsync command.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import (
    NAME,
    create_network,
    hash_file,
    report_result,
    require_condition,
    require_success,
    wait_until,
)
from operations import (
    IS_CONTROL,
    get_status,
    is_ready,
    replace_disk,
    run_fetch,
    run_studio_command,
    stop_daemon,
    wait_until_ready,
)

network = create_network()
require_condition(shutil.which("rsync"), "rsync is not installed")
origins = restored, replaced = network.start_origins(2)
wait_until_ready(*origins)

# The successor keeps only the second half of the unpublished base, so the base's file has holes.
source, successor = network.create_source(4_000_000), Path("successor")
successor.write_bytes(source.read_bytes()[2_000_000:])
require_success(network.publish_file(source, NAME, origins))
require_success(
    run_studio_command(network.binary, origins, "publish", successor, f"{NAME}-2", "--base", NAME)
)
require_success(network.unpublish_name(NAME, origins))

# The pipe is a slow backup medium: tar blocks after the last content file until the archive is read further.
tar = subprocess.Popen(
    ["tar", "--create", "--format=posix", "--sort=name", "--directory", restored.directory, "store"],
    stdout=subprocess.PIPE,
    bufsize=0,
)
content_bytes = sum(os.path.getsize(path) for path in restored.store.glob("content/*"))
archive = b""
time.sleep(1.1)  # rsync compares modification times in seconds.
while len(archive) < content_bytes - 200_000:
    archive += tar.stdout.read(min(1 << 20, content_bytes - 200_000 - len(archive)))
publish = require_success(network.publish_file(source, NAME, origins))
time.sleep(1)
archive += tar.stdout.readall()
tar.wait()
Path("backup").mkdir()
subprocess.run(["tar", "--extract", "--directory", "backup"], input=archive, check=True)

stop_daemon(restored)
if IS_CONTROL:
    shutil.rmtree(restored.store)
subprocess.run(["rsync", "-a", "--delete", "backup/store/", restored.store], check=True)
restored.start_process()
wait_until_ready(*origins)
data_path = restored.store / "content" / f"{publish.result['content_id']}.data"
figure = (
    f"the restored origin was ready with the backlog {get_status(restored)['store']['replication_backlog']}"
    f" and {'an intact' if hash_file(data_path) == hash_file(source) else 'a damaged'} copy"
)

replace_disk(replaced)
wait_until(lambda: is_ready(replaced), 5)
fetch = run_fetch(network.binary, origins, NAME, "output", timeout_s=5)
report_result(
    fetch.exit_code == 0 and hash_file(Path("output")) == hash_file(source),
    f"{figure}; expected exit 0 after the replacement, got {fetch.format_outcome()}",
)

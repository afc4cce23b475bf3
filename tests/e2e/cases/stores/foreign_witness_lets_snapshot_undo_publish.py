"""Detects this fault: a witness that the origin cannot remove goes stale and vouches
for a disk snapshot, so an acknowledged publish is undone.

Expected: the second publish does not exit 0, and the name has the first content once all origins are up.
With CONTROL=1, the run before the snapshot is by the unprivileged user too. The case needs a loop device.
"""

import os
import shutil
import time
from pathlib import Path

from harness import NAME, create_network, hash_file, report_result, require_success, run_tool
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import copy_image, mount_image, start_mesh

SERVICE_USER_ID = 65534


def create_service_launcher():
    """Returns the path of a script that runs rankcast as SERVICE_USER_ID."""
    shutil.copy(network.binary, "rankcast")
    path = Path("service").absolute()
    path.write_text(
        f"#!/bin/sh\nexec setpriv --reuid {SERVICE_USER_ID} --regid {SERVICE_USER_ID}"
        ' --clear-groups ./rankcast "$@"\n'
    )
    path.chmod(0o755)
    run_tool("chmod -R a+rX .")
    return path


network = create_network()
os.umask(0o022)
run_tool("mount --no-mtab -t tmpfs -o mode=1777 tmpfs /dev/shm")
origins = restored, holder, lagging = network.add_origins(3)
restored.binary = service_launcher = create_service_launcher()
run_tool("truncate --size 64M disk.img")
run_tool("mkfs.ext4 -q disk.img")
mount_image(restored)
os.chown(restored.directory, SERVICE_USER_ID, SERVICE_USER_ID)
start_mesh(origins)
require_success(run_studio_command(network.binary, origins, "publish", network.create_source(1000), "/other"))
stop_daemon(restored)
restored.binary = service_launcher if IS_CONTROL else network.binary
restored.start_process()
wait_until_ready(restored)
time.sleep(0.5)
copy_image(restored, "disk.img", "snapshot.img")
restored.binary = service_launcher
restored.start_process()
wait_until_ready(restored)

stop_daemon(lagging)
first_source, second_source = network.create_source(100_000), network.create_source(100_000)
require_success(run_studio_command(network.binary, [restored, holder], "publish", first_source, NAME))
stop_daemon(holder)
copy_image(restored, "snapshot.img", "disk.img")
restored.start_process()
lagging.start_process()
time.sleep(3)
absent_fetch = run_fetch(network.binary, [lagging], NAME, "absent", timeout_s=3)
publish = run_studio_command(network.binary, [restored, lagging], "publish", second_source, NAME, timeout_s=4)

holder.start_process()
wait_until_ready(*origins)
fetch = run_fetch(network.binary, [holder], NAME, "output")
has_first_content = hash_file(Path("output")) == hash_file(first_source)
report_result(
    absent_fetch.exit_code != 4 and publish.exit_code != 0 and has_first_content,
    (
        f"after the restore, a fetch exited {absent_fetch.exit_code} and a publish of other content"
        f" {publish.exit_code}; with all origins up, the fetch exited {fetch.exit_code}, and has the first"
        f" content: {has_first_content}"
    ),
)

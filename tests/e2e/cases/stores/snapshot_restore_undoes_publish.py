"""Detects this fault: an acknowledged publish is undone after one of three origins returns to a snapshot
of its disk.

Expected: the second publish does not exit 0, and the name has the first content once all origins are up.
With CONTROL=1, STORE/fingerprint is deleted before the start. The script needs a loop device and
mkfs.ext4.
"""

import shutil
import time
from pathlib import Path

from harness import NAME, create_network, hash_file, report_result, require_success, run_tool
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready


def mount_image():
    run_tool(f"mount --no-mtab -o loop disk.img {restored.directory}")


def copy_image(source_path, destination_path):
    """Stops the origin, and copies its disk image while that is not mounted."""
    stop_daemon(restored)
    run_tool(f"umount --no-mtab {restored.directory}")
    run_tool(f"cp --sparse=always {source_path} {destination_path}")
    mount_image()


network = create_network()
origins = restored, holder, lagging = network.add_origins(3)
run_tool("truncate --size 64M disk.img")
run_tool("mkfs.ext4 -q disk.img")
mount_image()
for origin in origins:
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()
wait_until_ready(*origins)
require_success(
    run_studio_command(network.binary, origins, "publish", network.create_source(1000), "/cilverne/other")
)
copy_image("disk.img", "snapshot.img")
restored.start_process()
wait_until_ready(restored)

stop_daemon(lagging)
first_source, second_source = network.create_source(1_000_000), network.create_source(1_000_000)
require_success(run_studio_command(network.binary, [restored, holder], "publish", first_source, NAME))
stop_daemon(holder)
copy_image("snapshot.img", "disk.img")
if IS_CONTROL:
    shutil.rmtree(restored.store / "fingerprint")
restored.start_process()
lagging.start_process()
time.sleep(3)
absent_fetch = run_fetch(network.binary, [lagging], NAME, "absent", timeout_s=3)
publish = run_studio_command(network.binary, [restored, lagging], "publish", second_source, NAME, timeout_s=5)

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

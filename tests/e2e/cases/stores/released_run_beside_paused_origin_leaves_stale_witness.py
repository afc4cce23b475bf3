"""Detects this fault: an origin that runs 968c958 between a disk snapshot and its restore, without a reboot,
does not notice the restore, so an acknowledged publish is undone. The origin that misses the publish is
paused, so it does not catch up again.

Expected: the name has its first content once all origins are up. With CONTROL=1, the run after the snapshot
is by the current program. The case needs a loop device, and RANKCAST_968C958 names the released program.
"""

import signal
import time

from harness import NAME, create_network, hash_file, report_result, require_success, run_tool
from operations import IS_CONTROL, get_release_binary, run_studio_command, stop_daemon, wait_until_ready
from origin_support import copy_image, mount_image, start_mesh

network = create_network()
run_tool("mount --no-mtab -t tmpfs tmpfs /dev/shm")
origins = restored, holder, lagging = network.add_origins(3)
run_tool("truncate --size 64M disk.img")
run_tool("mkfs.ext4 -q disk.img")
mount_image(restored)
start_mesh(origins)
require_success(network.publish_file(network.create_source(1000), "/other", origins))
copy_image(restored, "disk.img", "snapshot.img")
restored.binary = network.binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
restored.start_process()
wait_until_ready(restored)

lagging.process.send_signal(signal.SIGSTOP)
first_source, second_source = network.create_source(100_000), network.create_source(100_000)
require_success(network.publish_file(first_source, NAME, [restored, holder]))
stop_daemon(holder)
copy_image(restored, "snapshot.img", "disk.img")
restored.binary = network.binary
restored.start_process()
lagging.process.send_signal(signal.SIGCONT)
time.sleep(3)
publish = run_studio_command(network.binary, [restored, lagging], "publish", second_source, NAME, timeout_s=4)
holder.start_process()
wait_until_ready(*origins)
has_first_content = network.fetch_name(NAME, [holder]).sha256 == hash_file(first_source)
report_result(
    publish.exit_code != 0 and has_first_content,
    f"a publish of other content exited {publish.exit_code}; the first one holds: {has_first_content}",
)

"""Detects this fault: an origin whose store was restored with sparse files cannot unpublish on a full disk.

Trigger: the restore turns runs of zeros into holes, as `rsync -aS` and `cp -a --sparse=always` do. That
keeps the holes of the content files, but also leaves the files of `spare/` without blocks. The disk fills up.

Expected: `unpublish` exits 0 and frees the disk. With CONTROL=1, the restore uses plain `cp -a`.
"""

import shutil

from harness import NAME, create_network, fill_disk, mount_tmpfs, report_result, run_tool
from operations import IS_CONTROL, restart_daemon, stop_daemon, wait_until_ready
from origin_support import start_mesh

network = create_network()
origins = network.add_origins(2)
restored = origins[0]
mount_tmpfs(restored.directory, 16 << 20)
start_mesh(origins)
network.publish_content(5_000_000, origins)

run_tool(f"cp -a {restored.store} backup")
stop_daemon(restored)
shutil.rmtree(restored.store)
run_tool(f"cp -a --sparse={'auto' if IS_CONTROL else 'always'} backup {restored.store}")
restored.start_process()
wait_until_ready(restored)
restart_daemon(restored)
wait_until_ready(restored)

spare_bytes = sum(path.stat().st_blocks * 512 for path in restored.store.glob("spare/*"))
fill_disk(restored.directory)
unpublish = network.unpublish_name(NAME, origins, timeout_s=5)
report_result(unpublish.exit_code == 0,
              f"expected exit 0, got {unpublish.format_outcome()}, with {spare_bytes} bytes in spare/")

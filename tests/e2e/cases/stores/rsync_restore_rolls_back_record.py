"""Detects this fault: an origin that `rsync -a` restores in place takes its store for intact, although the
backup has an earlier record, so an acknowledged postponement is undone.

A backup of the running origin reads the records before the postponement, and `fingerprint/` after it. Another
origin has missed the postponement, and the third is down during the restore.
Expected: `embargoes` does not confirm the earlier time. With CONTROL=1, the store is deleted first.
"""

import shutil

from harness import NAME, create_network, report_result, require_success, run_tool
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from origin_support import wait_until_replicated

network = create_network()
run_tool("mount --no-mtab -t tmpfs tmpfs /dev/shm")
origins = restored, holder, lagging = network.start_origins(3)
wait_until_ready(*origins)
require_success(
    run_studio_command(network.binary, origins, "publish", network.create_source(1000), NAME, "--embargo"))
require_success(run_studio_command(network.binary, origins, "release", NAME, "--at", "2100-03-01T17:00:00Z"))
wait_until_replicated(origins, 1)
stop_daemon(restored)
run_tool(f"rsync -a {restored.store}/ backup")
restored.start_process()
wait_until_ready(restored)
stop_daemon(lagging)
require_success(
    run_studio_command(network.binary, [restored, holder], "release", NAME, "--at", "2101-03-01T17:00:00Z"))
for origin in (restored, holder):
    stop_daemon(origin)
run_tool(f"rsync -a --delete {restored.store}/fingerprint/ backup/fingerprint")
if IS_CONTROL:
    shutil.rmtree(restored.store)
run_tool(f"rsync -a --modify-window=-1 --delete backup/ {restored.store}")
for origin in (restored, lagging):
    origin.start_process()
embargoes = run_studio_command(network.binary, [restored, lagging], "embargoes", timeout_s=3)
report_result(embargoes.exit_code != 0, f"expected exit 3, got {embargoes.format_outcome()}")

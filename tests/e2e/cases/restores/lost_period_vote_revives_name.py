"""Detects this fault: after a recovery, one origin's backup with the vote of a lost publish makes the next
publish of that name complete the vote, and so publishes a withdrawn build.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone, and docs/name-history.md: a single
restored origin does not return a lost name.
Trigger: a backup has the votes of a killed publish, which is then repeated and unpublished. All origins
recover from an earlier backup while no router knows the name. One origin then gets the backup with the vote.
Expected: the publish of a fixed build exits 0, and the name has its bytes. With CONTROL=1, that origin gets
the earlier backup.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on real time.
"""

import shutil
import time

from harness import hash_file, report_result, require_trigger
from operations import IS_CONTROL, stop_daemon, wait_until_ready
from recovery_support import RestoreStudio

NAME = "/game/1.1"

studio = RestoreStudio()
studio.publish_file("/game/1.0")
studio.back_up_stores("monday")
studio.router.kill_process()
bad_source, fixed_source = (studio.network.create_source(50_000) for _ in range(2))
studio.labels_by_sha256.update({hash_file(bad_source): "the withdrawn build", hash_file(fixed_source): NAME})
links = [studio.network.add_link(origin, 100, 300) for origin in studio.origins]
command = studio.start_command("publish", bad_source, NAME, origins=links)
while not (voters := [origin for origin in studio.origins if any(origin.store.glob("records/*.vote"))]):
    require_trigger(command.process.poll() is None, "the publish ended before its vote was observed")
    time.sleep(0.002)
command.wait_for_exit(kill_after_s=0)
studio.back_up_stores("tuesday")
studio.require_command("publish", bad_source, NAME)
studio.require_command("unpublish", NAME)
studio.restore_stores("monday")
studio.router.start_process()
studio.recover_history()

restored_origin = voters[0]
stop_daemon(restored_origin)
shutil.rmtree(restored_origin.store)
shutil.copytree(restored_origin.directory / ("monday" if IS_CONTROL else "tuesday"), restored_origin.store)
restored_origin.start_process()
wait_until_ready(*studio.origins)
time.sleep(3)
publish = studio.run_command("publish", fixed_source, NAME)
result = studio.resolve_name(NAME)
report_result(
    publish.exit_code == 0 and result == NAME,
    f"expected exit 0 and the fixed build, got {result}; publish: {publish.format_outcome()}",
)

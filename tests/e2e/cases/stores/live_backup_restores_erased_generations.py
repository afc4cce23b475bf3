"""Detects this fault: an origin that is restored from a live backup keeps a file that an unpublish erased.

Trigger: version 1.1 deletes a file of its base. The base is unpublished after the backup has read its
content, and before it reads `records/`. The other file of the base stays in use.

Expected: once the restored origin is ready and `purge` has run, its store has no byte of the deleted file.
With CONTROL=1, the unpublish follows the backup.
"""

import shutil

from harness import report_result, require_condition, run_tool, wait_until
from operations import IS_CONTROL, get_status, stop_daemon, wait_until_ready
from studio import Studio, generate_bytes, get_name

studio = Studio(2)
restored, other = studio.origins
kept_data, deleted_data = generate_bytes(1, 3_000_000), generate_bytes(2, 3_000_000)
samples = [deleted_data[offset:offset + 64] for offset in range(0, len(deleted_data), 100_000)]


def count_stored_samples(origin):
    contents = [path.read_bytes() for path in origin.store.glob("content/*.data")]
    return sum(any(sample in content for content in contents) for sample in samples)


wait_until_ready(*studio.origins)
studio.publish_tree("1.0", {"game.pak": kept_data, "unlicensed.pak": deleted_data})
studio.publish_tree("1.1", {"game.pak": kept_data}, "--base", get_name("1.0"))

# `rsync -a` and `tar --sort=name` copy the directories in this order.
run_tool("mkdir backup")
for path in sorted(restored.store.iterdir()):
    run_tool(f"cp -a {path} backup")
    if path.name == ("spare" if IS_CONTROL else "content"):
        studio.require_command("unpublish", get_name("1.0"))
require_condition(count_stored_samples(restored) == count_stored_samples(other) == 0,
                  "the unpublish has not erased the deleted file")

stop_daemon(restored)
shutil.rmtree(restored.store)
run_tool(f"cp -a backup {restored.store}")
restored.start_process()
wait_until_ready(restored)
studio.require_command("purge")
studio.require_command("unpublish", get_name("1.0"))

wait_until(lambda: count_stored_samples(restored) == 0, 5)
report_result(count_stored_samples(restored) == 0,
              f"expected no sample of the deleted file, got {count_stored_samples(restored)} of "
              f"{len(samples)}, with {get_status(restored)['store']['uncertified_upload_count']} uploads in "
              f"the status")

"""Detects this fault: an origin that is restored from a live backup keeps the files of an unpublished name.

Trigger: the unpublish happens after the backup has read `content/`, and before it reads `records/`.

Expected: once the restored origin has caught up, it has deleted the withdrawn content, or reports it as an
upload. With CONTROL=1, the unpublish follows the backup.
"""

import shutil
import subprocess

from harness import NAME, create_network, hash_file, report_result, require_success, wait_until
from operations import IS_CONTROL, get_status, stop_daemon, wait_until_ready

network = create_network()
origins = network.start_origins(2)
restored = origins[0]
wait_until_ready(*origins)
publish = network.publish_content(5_000_000, origins)

# The pipe is a slow backup medium: tar blocks inside the content file until the archive is read further.
tar = subprocess.Popen(
    ["tar", "--create", "--sort=name", "--directory", restored.directory, "store"], stdout=subprocess.PIPE
)
archive = tar.stdout.read(None if IS_CONTROL else 1_000_000)
require_success(network.unpublish_name(NAME, origins))
archive += tar.stdout.read()
tar.wait()

stop_daemon(restored)
shutil.rmtree(restored.store)
subprocess.run(["tar", "--extract", "--directory", restored.directory], input=archive, check=True)
restored.start_process()
wait_until_ready(restored)


def has_withdrawn_content():
    return publish.sha256 in map(hash_file, restored.store.glob("content/*.data"))


is_deleted = wait_until(lambda: not has_withdrawn_content(), 5)
store = get_status(restored)["store"]
report_result(
    is_deleted or store["uncertified_upload_count"] > 0,
    f"expected no withdrawn content, got {'none' if is_deleted else 'a complete copy'}, with"
    f" {store['tombstone_count']} tombstones and {store['uncertified_upload_count']} uploads in the status",
)

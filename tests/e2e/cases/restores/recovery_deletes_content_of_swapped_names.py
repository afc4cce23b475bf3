"""Detects this fault: `recover-history` deletes every copy of a content that it lists as `imported`, if two
names have exchanged their contents and a request ends between their records.

Promise: docs/recovery-guide.md: a router's publish is imported if an origin has the content
(docs/guarantees.md, P2: published content stays fetchable).
Trigger: two builds were published under each other's names, and the studio corrects that after the backup.
With 23 other names, the two records are the last of one request and the first of the next.
Expected: both names have their corrected bytes after the recovery. With CONTROL=1, there are 22 other names.
"""

from harness import hash_file, report_result
from operations import IS_CONTROL
from origin_support import publish_small_names
from recovery_support import RestoreStudio

NAMES = ["/game/1.0-eu", "/game/1.0-us"]

studio = RestoreStudio()
publish_small_names(studio.network, studio.origins, 22 if IS_CONTROL else 23)
sources = [studio.publish_file(name) for name in NAMES]
studio.back_up_stores()
for name, source in zip(NAMES, reversed(sources)):
    studio.require_command("unpublish", name)
    studio.require_command("publish", source, name)
    studio.labels_by_sha256[hash_file(source)] = name
studio.wait_for_replication()

studio.restore_stores()
outcomes = studio.recover_history()
results = [studio.resolve_name(name) for name in NAMES]
file_counts = [len(list(origin.store.glob("content/*.data"))) for origin in studio.origins]
report_result(
    results == NAMES,
    (
        f"expected {NAMES}, got {results}; the stores have {file_counts} of 3 contents; the command listed"
        f" {outcomes}"
    ),
)

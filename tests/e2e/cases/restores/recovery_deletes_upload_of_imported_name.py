"""Detects this fault: `recover-history` lists a publish as `imported` because the origins have its content as
the upload of another name, and then deletes that upload with the other name's tombstone.

Promise: docs/recovery-guide.md: a router's publish is imported if an origin has the content
(docs/guarantees.md, P2: published content stays fetchable).
Trigger: a publish of a candidate fails while two of four origins are down, and the backup has its upload. The
studio repeats it, publishes the same file under its final name, and unpublishes the candidate.
Expected: the final name is fetchable, or absent and listed as `lost`. With CONTROL=1, the first publish
succeeds.
"""

from harness import hash_file, report_result, require_condition
from operations import IS_CONTROL, stop_daemon, wait_until_ready
from recovery_support import RestoreStudio

CANDIDATE, FINAL = "/game/candidate", "/game/release"

studio = RestoreStudio(origin_count=4)
studio.publish_file("/game/demo")
source = studio.network.create_source(50_000)
studio.labels_by_sha256[hash_file(source)] = FINAL
stopped_origins = [] if IS_CONTROL else studio.origins[2:]
for origin in stopped_origins:
    stop_daemon(origin)
publish = studio.run_command("publish", source, CANDIDATE, timeout_s=3)
require_condition(
    publish.exit_code == (0 if IS_CONTROL else 3), f"the publish had {publish.format_outcome()}"
)
for origin in stopped_origins:
    origin.start_process()
wait_until_ready(*studio.origins)
studio.back_up_stores()
studio.require_command("publish", source, CANDIDATE)
studio.require_command("publish", source, FINAL)
studio.require_command("unpublish", CANDIDATE)
studio.wait_for_replication()

studio.restore_stores()
outcomes = studio.recover_history()
result = studio.resolve_name(FINAL)
report_result(
    result == FINAL or (result == "exit 4" and outcomes.get(FINAL) == "lost"),
    f"expected the bytes of {FINAL}, got {result}; the command listed {outcomes}",
)

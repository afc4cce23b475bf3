"""Detects this fault: after a killed `publish --base`, no command erases the deleted file of its
unpublished base.

Expected: the stores hold no content. CONTROL=1 lets the publish finish.
"""

import time

from harness import report_result, require_condition
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name, write_tree

studio = Studio(2)
wait_until_ready(*studio.origins)
files = {"game": generate_bytes(1)}
studio.publish_tree("1.0", {**files, "unlicensed.ogg": generate_bytes(2, 500_000)})
publish = studio.start_command(
    "publish",
    write_tree("source-1.1", files),
    get_name("1.1"),
    "--base",
    get_name("1.0"),
    origins=studio.add_distant_links(300),
)


def has_rollback_vote(origin):
    try:
        return any(
            get_name("1.0/.rankcast/").encode() in path.read_bytes()
            for path in origin.store.glob("records/*.vote")
        )
    except FileNotFoundError:
        return False


if not IS_CONTROL:
    while not all(map(has_rollback_vote, studio.origins)):
        require_condition(publish.process.poll() is None, "the publish ended before the vote was observed")
        time.sleep(0.002)
    publish.process.kill()
publish.wait_for_exit()
time.sleep(3)
for label in ("1.0", "1.1"):
    studio.require_command("unpublish", get_name(label))
purge = studio.require_command("purge")
time.sleep(1)
sizes = [path.stat().st_size for origin in studio.origins for path in origin.store.glob("content/*.data")]
purged_count = sum(origin["upload_count"] for origin in purge.result["origins"])
report_result(not sizes, f"purge removed {purged_count} uploads; contents of {sizes} bytes remain")

"""Detects this fault: after a publish is killed in the vote of its rollback delta, no command deletes
that delta.

Expected: the stores are empty. With CONTROL=1, the publish is not killed.
"""

import time

from harness import report_result, require_condition
from studio import IS_CONTROL, Studio, generate_bytes, get_name, write_tree


def has_delta_vote(origin):
    """The name of a rollback delta starts with that of its base."""
    try:
        records = [(path.suffix, path.read_bytes()) for path in (origin.store / "records").iterdir()]
    except FileNotFoundError:
        return False
    return any(suffix == ".vote" and get_name("1.0/.rankcast").encode() in data for suffix, data in records)


studio = Studio()
files = {"common": generate_bytes(1, 600_000)}
studio.publish_tree("1.0", {**files, "leaked": generate_bytes(2, 1_000_000)})
publish = studio.start_command(
    "publish",
    write_tree("source-1.1", files),
    get_name("1.1"),
    "--base",
    get_name("1.0"),
    origins=studio.add_distant_links(300),
)
if not IS_CONTROL:
    while not has_delta_vote(studio.origins[0]):
        require_condition(publish.process.poll() is None, "the publish ended before the vote of its delta")
        time.sleep(0.002)
    publish.process.kill()
publish.wait_for_exit()
for label in ("1.0", "1.1"):
    studio.require_command("unpublish", get_name(label))
time.sleep(3)
studio.require_command("purge")
sizes = [
    sum(path.stat().st_size for path in (origin.store / "content").glob("*.data"))
    for origin in studio.origins
]
report_result(not any(sizes), f"expected empty stores, got {sizes} bytes")

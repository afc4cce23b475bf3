"""Detects this fault: after a version is published again, its `unpublish` neither reconnects its base and
its successor nor warns.

Expected: the update from 1.0 to 1.2 stays small, or the unpublish warns that no delta connects them. With
CONTROL=1, the publish of 1.1 is not repeated.
"""

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

MAX_UPDATE_BYTES = 1_000_000


def generate_build(version_index):
    data = bytearray(generate_bytes(1, 6_000_000))
    for offset in range(version_index, len(data), 20_000):
        data[offset] ^= 1
    return {"game": bytes(data)}


studio = Studio(origin_count=2)
studio.publish_tree("1.0", generate_build(0))
studio.publish_tree("1.1", generate_build(1), "--base", get_name("1.0"))
studio.publish_tree("1.2", generate_build(2), "--base", get_name("1.1"))
require_success(studio.fetch_name(get_name("1.0"), "console"))
if not IS_CONTROL:
    studio.publish_tree("1.1", generate_build(1), "--base", get_name("1.0"))
unpublish = studio.require_command("unpublish", get_name("1.1"))

update = require_success(studio.fetch_name(get_name("1.2"), "console"))
received_bytes = sum(path["bytes_received"] for path in update.result["paths"])
has_warned = "warning" in unpublish.stderr
report_result(
    received_bytes <= MAX_UPDATE_BYTES or has_warned,
    (
        f"the update from 1.0 to 1.2 downloaded {received_bytes / 1e3:.0f} kB, and the unpublish"
        f" {'warned' if has_warned else 'did not warn'}"
    ),
)

"""Detects this fault: after a repeated publish of the first version, `unpublish`
stops repairing its chain.

Expected: each `unpublish` adds the deltas between its base and its successor, or warns, so a console with
version 1 gets a small update to version 4. CONTROL=1 does not publish version 1 again.
"""

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 4_000_000

studio = Studio()
files = {1: {"assets.pak": generate_bytes(1, SIZE_BYTES)}}
for number in (2, 3, 4):
    files[number] = {"assets.pak": flip_scattered_bits(files[number - 1]["assets.pak"], number)}
studio.publish_tree("1", files[1])
require_success(studio.fetch_name(get_name("1"), "game"))
for number in (2, 3):
    studio.publish_tree(number, files[number], "--base", get_name(number - 1))
if not IS_CONTROL:
    studio.publish_tree("1", files[1])
studio.require_command("unpublish", get_name("2"))
studio.publish_tree("4", files[4], "--base", get_name("3"))
unpublish = studio.require_command("unpublish", get_name("3"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("4"), "game")))
report_result(
    received_bytes < SIZE_BYTES / 10,
    f"the update received {received_bytes} bytes; unpublish of version 3: {unpublish.format_outcome()}",
)

"""Detects this fault: a source that changes while `publish --base` computes its delta is published with
exit 0, and the delta has the new bytes.

Expected: exit 6, or a version without the bytes of the next build. With CONTROL=1, the source does not
change.
"""

import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name, write_tree

RANKCAST_EXIT_LOCAL_IO = 6

studio = Studio(origin_count=2)
links = studio.add_distant_links(rtt_ms=100)
head, tail = generate_bytes(1, 1_000_000), generate_bytes(2, 3_000_000)
old_level, hotfix_level, unreleased_level = (generate_bytes(seed, 2_000_000) for seed in (3, 4, 5))
studio.publish_tree("1.0", {"game.pak": head + old_level + tail})
require_success(studio.fetch_name(get_name("1.0"), "console"))

source = write_tree("build", {"game.pak": head + hotfix_level + tail})
publish = studio.start_command("publish", source, get_name("1.1"), "--base", get_name("1.0"), origins=links)
# The publisher creates this file in TMPDIR when it starts to read the changed parts of the base.
while not any(Path().glob("*/base-0")):
    require_condition(publish.process.poll() is None, "the publish ended before it read the base")
    time.sleep(0.002)
if not IS_CONTROL:
    with (source / "game.pak").open("r+b") as file:
        file.write(head + unreleased_level + tail)
if publish.wait_for_exit().exit_code == RANKCAST_EXIT_LOCAL_IO and not IS_CONTROL:
    report_result(True, "the publish of a changing source exited 6")
require_success(publish)

require_success(studio.fetch_name(get_name("1.1"), "console", "--preload"))
preload = b"".join(path.read_bytes() for path in Path("console.rankcast/preload").iterdir())
samples = [unreleased_level[offset:offset + 32] for offset in range(0, len(unreleased_level), 20_000)]
leaked_count = sum(sample in preload for sample in samples)
installation = require_success(studio.fetch_name(get_name("1.1"), "console"))
received_bytes = sum(path["bytes_received"] for path in installation.result["paths"])
report_result(
    leaked_count == 0,
    (
        f"the publish exited 0; a console has downloaded {leaked_count} of {len(samples)} samples of the next"
        f" build, and {received_bytes / 1e6:.1f} MB more after its preload"
    ),
)

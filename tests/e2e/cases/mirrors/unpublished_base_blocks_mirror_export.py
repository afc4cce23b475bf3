"""If a base is unpublished while `mirror` copies it, the run waits for --timeout and does not export the
intact successor.

Promise: docs/mirrors.md: "A content that it cannot copy fails the command after it has exported all others."
Trigger: the bad build 2.0 and its hotfix 2.1, which has it as --base and replaces one of its files, are not
on the mirror yet. The studio unpublishes 2.0 while the run copies it. With CONTROL=1, the unpublish precedes
the run.
Expected: after that run, whatever its exit code, the mirror has the record of 2.1.
"""

import hashlib
from pathlib import Path

from harness import (
    NETWORK_KEY_ARGUMENTS,
    TRUST_ARGUMENTS,
    report_result,
    require_condition,
    require_trigger,
    wait_until,
)
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
wait_until_ready(*studio.origins)
kept = generate_bytes(0, 2_000_000)
studio.publish_tree("2.0", {"kept": kept, "replaced": generate_bytes(1, 8_000_000)})
studio.publish_tree("2.1", {"kept": kept, "replaced": generate_bytes(2)}, "--base", get_name("2.0"))
if IS_CONTROL:
    studio.require_command("unpublish", get_name("2.0"))
link = studio.network.add_link(studio.origins[0], 10, 10)
mirror = studio.network.start_command(
    "mirror", [], ["mirror", f"--origin={link}", *TRUST_ARGUMENTS, *NETWORK_KEY_ARGUMENTS], timeout_s=10
)
if not IS_CONTROL:
    require_condition(
        wait_until(lambda: any(Path("mirror/content").glob("*")), 20), "the run has not listed the names"
    )
    studio.require_command("unpublish", get_name("2.0"))
    require_trigger(mirror.process.poll() is None, "the run has ended before the unpublish")
mirror.wait_for_exit()
is_exported = Path("mirror/names", hashlib.sha256(get_name("2.1").encode()).hexdigest()).exists()
report_result(
    is_exported,
    f"2.1 is exported: {is_exported}; mirror: exit {mirror.exit_code} after {mirror.elapsed_s:.1f} s",
)

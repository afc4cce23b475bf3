"""Detects this fault: until the unpublish of a version under embargo has removed its rollback delta, `mirror`
exports that delta, which shows that the base had a successor.

Expected: the mirror has only the content of the base. With CONTROL=1, nothing interrupts the unpublish.
"""

import os
import time

from harness import NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, report_result, require_success, require_trigger
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
wait_until_ready(*studio.origins)
studio.publish_tree("1.0", {"level": generate_bytes(1)})
studio.publish_tree("2.0", {"level": generate_bytes(2)}, "--base", get_name("1.0"), "--embargo")
unpublish = studio.start_command("unpublish", get_name("2.0"), origins=studio.add_distant_links(300))
while IS_CONTROL or not all(any(origin.store.glob("records/*.tombstone")) for origin in studio.origins):
    if unpublish.process.poll() is not None:
        break
    time.sleep(0.002)
unpublish.process.kill()
unpublish.wait_for_exit()
arguments = ["mirror", f"--origin={studio.origins[0]}", *TRUST_ARGUMENTS, *NETWORK_KEY_ARGUMENTS]
mirror = studio.network.start_command("mirror", [], arguments, timeout_s=60).wait_for_exit()
require_trigger(mirror.exit_code != 4, "the kill came after the unpublish of the delta")
require_success(mirror)
content_count = len(os.listdir("mirror/content"))
report_result(content_count == 1, f"expected only the content of 1.0, got {content_count} contents")

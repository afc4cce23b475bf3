"""Detects this fault: the rollback delta of a cancelled version stays if its unpublish is interrupted after
the vote, although the command runs again.

Expected: the repeat restores the earlier size of the store. With CONTROL=1, nothing interrupts the command.
"""

import time

from harness import report_result, require_condition
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def count_contents():
    return max(len(list((origin.store / "content").glob("*.data"))) for origin in studio.origins)


studio = Studio(2)
wait_until_ready(*studio.origins)
studio.publish_tree("1.0", {"level": generate_bytes(1)})
studio.publish_tree("2.0", {"level": generate_bytes(2)}, "--base", get_name("1.0"), "--embargo")
command = studio.start_command("unpublish", get_name("2.0"), origins=studio.add_distant_links(300))
while not any(any((origin.store / "records").glob("*.tombstone")) for origin in studio.origins):
    require_condition(command.process.poll() is None, "unpublish ended before its tombstone was observed")
    time.sleep(0.002)
if not IS_CONTROL:
    command.process.kill()
command.wait_for_exit()
studio.require_command("unpublish", get_name("2.0"))
time.sleep(1)
report_result(count_contents() == 1, f"expected only the content of 1.0, got {count_contents()} contents")

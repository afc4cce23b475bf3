"""Detects this fault: the rollback delta of a cancelled version stays for good if the repeat of its
interrupted unpublish is interrupted too.

Trigger: `unpublish` of a version under embargo is killed after its vote twice, and then runs to its end.
Expected: the store has only the content of the base. CONTROL=1 interrupts only the first command.
"""

import time

from harness import report_result, require_condition
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def count_contents():
    return max(len(list((origin.store / "content").glob("*.data"))) for origin in studio.origins)


def read_tombstones():
    try:
        return {path.read_bytes() for origin in studio.origins
                for path in (origin.store / "records").glob("*.tombstone")}
    except FileNotFoundError:
        return read_tombstones()


def interrupt_unpublish():
    previous_tombstones = read_tombstones()
    command = studio.start_command("unpublish", get_name("2.0"), origins=links)
    while read_tombstones() <= previous_tombstones and command.process.poll() is None:
        time.sleep(0.002)
    command.process.kill()
    command.wait_for_exit()
    time.sleep(1)


studio = Studio(2)
wait_until_ready(*studio.origins)
links = studio.add_distant_links(300)
studio.publish_tree("1.0", {"level": generate_bytes(1)})
studio.publish_tree("2.0", {"level": generate_bytes(2)}, "--base", get_name("1.0"), "--embargo")
interrupt_unpublish()
require_condition(count_contents() > 1, "the first unpublish has ended before its interruption")
if not IS_CONTROL:
    interrupt_unpublish()
unpublish = studio.require_command("unpublish", get_name("2.0"))
time.sleep(1)
report_result(count_contents() == 1,
              f"expected 1 content, got {count_contents()}; unpublish: {unpublish.format_outcome()}")

"""Detects this fault: `unpublish` without --force withdraws the target of a live channel after a rollback.

A distant build server unpublishes 1.9, while an operator switches the channel from 1.9 to 2.0 and rolls it
back. The unpublish checks the channel between the two changes, and ignores it from then on. No process is
paused or killed.

Expected: the unpublish or the rollback fails, and the channel stays fetchable. With CONTROL=1, the channel
has left 1.9 before the unpublish starts, and the rollback happens during its vote.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def list_sockets(command):
    sockets = set()
    with suppress(OSError):
        for path in Path(f"/proc/{command.process.pid}/fd").iterdir():
            with suppress(OSError):
                sockets.add(os.readlink(path))
    return {target for target in sockets if target.startswith("socket:")}


def wait_for_next_request(command):
    """Each request of a studio command has its own socket."""
    known_sockets = list_sockets(command)
    while command.process.poll() is None and not list_sockets(command) - known_sockets:
        time.sleep(0.005)


studio = Studio()
distant_origins = studio.add_distant_links(300)
channel, old_name, new_name = get_name("stable"), get_name("1.9"), get_name("2.0")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)})
studio.require_command("channel", "set", channel, new_name if IS_CONTROL else old_name)

unpublish = studio.start_command("unpublish", old_name, origins=distant_origins)
time.sleep(0.2)
if not IS_CONTROL:
    wait_for_next_request(unpublish)  # The first vote has reported the channel.
    studio.require_command("channel", "set", channel, new_name)
    wait_for_next_request(unpublish)  # The check has found the channel on 2.0.
rollback = studio.run_command("channel", "set", channel, old_name)
unpublish.wait_for_exit()
fetch = studio.fetch_name(channel, "output")
report_result(fetch.exit_code == 0,
              f"rollback: {rollback.format_outcome()}; unpublish: {unpublish.format_outcome()}; "
              f"fetch of the channel: {fetch.format_outcome()}")

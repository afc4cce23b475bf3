"""Detects this fault: `unpublish` without --force withdraws a live channel's target
by completing a vote.

Expected: it fails, and the channel stays fetchable. With CONTROL=1, there is no killed `unpublish`.
"""

import time

from harness import create_network, report_result, require_condition, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name


class LinkedStudio(Studio):
    """The last origin reaches the others only through `peer_links`, with a round trip of 300 ms."""

    def __init__(self):
        self.network = create_network()
        self.origins = first, second, third = self.network.add_origins(3)
        first.settings["peer"] = [second.address]
        self.peer_links = [self.network.connect_daemons(third, peer, 100, 300) for peer in (first, second)]
        for origin in self.origins:
            origin.start_process()
        self.router = self.network.start_router("edge", [first, second])
        wait_until_ready(*self.origins)


studio = LinkedStudio()
channel = get_name("stable")
studio.publish_tree("1.8", {"game": generate_bytes(1)})
studio.publish_tree("1.9", {"game": generate_bytes(2)})
studio.require_command("channel", "set", channel, get_name("1.9"))

if not IS_CONTROL:
    unpublish = studio.start_command("unpublish", get_name("1.8"), origins=studio.origins[2:])
    while not any((studio.origins[2].store / "records").glob("*.vote")):
        require_condition(unpublish.process.poll() is None, "unpublish ended before its vote was observed")
        time.sleep(0.002)
    unpublish.process.kill()
for link in studio.peer_links:
    link.process.kill()
time.sleep(0.5)
require_condition(studio.count_voting_origins() == (0 if IS_CONTROL else 1), "a second origin has voted")
studio.require_command("channel", "set", channel, get_name("1.8"), origins=studio.origins[:2])
for link in studio.peer_links:
    link.start_process()
time.sleep(4)
require_success(studio.fetch_name(channel, "first-console"))

studio.origins[1].kill_process()
time.sleep(3)
repeat = studio.run_command("unpublish", get_name("1.8"), timeout_s=6)
fetch = studio.fetch_name(channel, "second-console")
report_result(
    repeat.exit_code != 0 and fetch.exit_code == 0,
    f"unpublish: {repeat.format_outcome()}; fetch of the live channel: {fetch.format_outcome()}",
)

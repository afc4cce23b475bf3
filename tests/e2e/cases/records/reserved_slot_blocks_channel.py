"""Detects this fault: a killed `channel set` and a release block every later change of a new channel,
with all origins running.

Expected: the next `channel set` exits 0 ("the next change of the channel completes it",
docs/releases.md). With CONTROL=1, the first `channel set` is not killed.
"""

import time

from harness import create_network, report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name


class LinkedStudio(Studio):
    """The last origin reaches the others only through `peer_links`."""

    def __init__(self):
        self.network = create_network()
        self.origins = first, second, third = self.network.add_origins(3)
        first.settings["peer"] = [second.address]
        self.peer_links = [self.network.connect_daemons(third, peer, 100, 2) for peer in (first, second)]
        for origin in self.origins:
            origin.start_process()
        self.router = self.network.start_router("edge", [first, second])
        wait_until_ready(*self.origins)


studio = LinkedStudio()
channel = get_name("stable")
studio.publish_tree("beta", {"game": generate_bytes(1)})
studio.publish_tree("1.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.0"), "--at-release")

for link in studio.peer_links:
    link.kill_process()
change = studio.start_command(
    "channel", "set", channel, get_name("beta"), origins=studio.add_distant_links()[:2]
)
if IS_CONTROL:
    require_success(change.wait_for_exit())
else:
    studio.kill_after_votes(change)
for link in studio.peer_links:
    link.start_process()
time.sleep(4)
studio.require_command("release", get_name("1.0"))
time.sleep(1)

change = studio.run_command("channel", "set", channel, get_name("1.0"), timeout_s=10)
fetch = studio.fetch_name(channel, "console")
report_result(
    change.exit_code == 0 and fetch.exit_code == 0,
    f"a fetch of the channel exited {fetch.exit_code} after `channel set` gave {change.format_outcome()}",
)

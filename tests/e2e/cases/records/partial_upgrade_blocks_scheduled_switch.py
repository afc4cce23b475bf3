"""Detects this fault: during a rolling upgrade of the origins, a scheduled switch is not made, and
`channel set` exits 3.

Expected: the channel switches at the release, and the publisher of 968c958 can set it afterwards. With
CONTROL=1, all origins are upgraded before the release.
"""

import time

from harness import create_network, report_result, wait_until
from operations import get_release_binary, restart_daemon, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name


class ReleasedStudio(Studio):
    """All daemons and commands start with the program of release 968c958."""

    def __init__(self):
        self.network = create_network()
        self.new_binary, self.network.binary = self.network.binary, get_release_binary("RANKCAST_968C958")
        self.origins = self.network.start_origins(5)
        self.router = self.network.start_router("edge", self.origins)
        wait_until_ready(*self.origins)


def has_switched():
    return studio.run_console_command("info", channel).result.get("name") == get_name("2.0")


studio = ReleasedStudio()
channel = get_name("stable")
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("1.9"))
studio.require_command("channel", "set", channel, get_name("2.0"), "--at-release", origins=studio.origins[:2])
for origin in studio.origins if IS_CONTROL else studio.origins[:2]:
    restart_daemon(origin, studio.new_binary)
    wait_until_ready(origin)

time.sleep(1)
studio.require_command("release", get_name("2.0"))
is_switched = wait_until(has_switched, 8)
change = studio.run_command("channel", "set", channel, get_name("2.0"), timeout_s=6)
report_result(
    is_switched and change.exit_code == 0,
    (
        f"the channel has {'' if is_switched else 'not '}switched after the release, and `channel set` "
        f"then exited {change.exit_code}"
    ),
)

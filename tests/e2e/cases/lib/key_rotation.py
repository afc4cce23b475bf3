"""Rotates the network key of a running network."""

import shutil
import time
from pathlib import Path

from operations import reload_daemon, restart_daemon, wait_until_ready


def rotate_network_key(studio):
    """Performs "Rotating the network key" of docs/identities.md on a MirroredNetwork.

    `keys/publisher.pub` keeps the old network key. `new/publisher.pub` has the new one, and
    `both/publisher.pub` both.
    """
    studio.run_offline_command("keygen", "rotated")
    old_key, new_key = (
        studio.run_offline_command("export-key", "--network-key", f"{directory}/network.key")
        for directory in ("keys", "rotated")
    )
    publisher_key = Path("keys/publisher.pub").read_text().partition("Default network key:")[0]
    for directory, network_keys in (("new", new_key), ("both", old_key + new_key)):
        Path(directory).mkdir()
        Path(directory, "publisher.pub").write_text(publisher_key + network_keys)
    shutil.copy("rotated/network.key", "keys/network.key")
    daemons = [*studio.origins, studio.router]
    for daemon in daemons:
        reload_daemon(daemon)
    time.sleep(1)
    for daemon in daemons:
        restart_daemon(daemon)
        wait_until_ready(daemon)

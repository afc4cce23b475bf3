"""Detects this fault: the rolling upgrade from 968c958 stops at the first origin, which never becomes ready.

Under 968c958, the publisher key is rotated by the steps of that release's manual, and one origin's disk is
replaced afterwards. That origin is upgraded first. It lacks the rollback deltas of the removed key, and the
other origins, which have them and still run 968c958, do not serve them.

Expected: /readyz of the upgraded origin is 200 within 15 s. With CONTROL=1, the disk is replaced before the
old key is removed. RANKCAST_968C958 names the rankcast program of that release.
"""

import time

from harness import create_network, report_result, require_success, wait_until
from operations import (IS_CONTROL, get_admin_response, get_release_binary, is_ready, replace_disk,
                        restart_daemon, run_studio_command, wait_until_ready)
from origin_support import start_mesh
from studio import flip_scattered_bits, generate_bytes, write_tree


def publish_version(index, *arguments, key_directory="keys"):
    data = flip_scattered_bits(generate_bytes(0, 600_000), index)
    source = write_tree(f"source{index}", {"game.pak": data})
    require_success(run_studio_command(release_binary, origins, "publish", source, f"/game/{index}",
                                       *arguments, key_directory=key_directory))


def replace_first_disk():
    replace_disk(origins[0])
    wait_until_ready(origins[0])


network = create_network()
release_binary = get_release_binary("RANKCAST_968C958")
network.generate_keys("new")
origins = network.add_origins(3, {"trust": ["keys/publisher.pub", "new/publisher.pub"]})
for origin in origins:
    origin.binary = release_binary
start_mesh(origins)
publish_version(1)
publish_version(2, "--base", "/game/1")
for index in (1, 2):
    publish_version(index, "--trust", "keys/publisher.pub", key_directory="new")
if IS_CONTROL:
    replace_first_disk()
for origin in origins:
    origin.reload_trust(["new"])
time.sleep(1)
if not IS_CONTROL:
    replace_first_disk()

restart_daemon(origins[0], network.binary)
report_result(wait_until(lambda: is_ready(origins[0]), 15),
              f"expected status 200 from /readyz, got {get_admin_response(origins[0], '/readyz')}")

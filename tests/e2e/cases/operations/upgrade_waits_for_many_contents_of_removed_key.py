"""Detects this fault: the first upgraded origin needs minutes to become ready, if it lacks 40 small
contents of a removed key that the origins of 968c958 do not serve.

It learns of each refusal separately, two contents at a time, and repeats the refused ones before it tries
the others.

Expected: /readyz of the upgraded origin is 200 within 20 s. With CONTROL=1, the key has only 2 names.
RANKCAST_968C958 names the rankcast program of that release.
"""

import time

from harness import create_network, report_result, require_success, wait_until
from operations import (IS_CONTROL, get_admin_response, get_release_binary, is_ready, replace_disk,
                        restart_daemon, run_studio_command, wait_until_ready)
from origin_support import start_mesh

network = create_network()
release_binary = get_release_binary("RANKCAST_968C958")
network.generate_keys("partner")
origins = network.add_origins(3, {"trust": ["keys/publisher.pub", "partner/publisher.pub"]})
for origin in origins:
    origin.binary = release_binary
start_mesh(origins)
network.publish_content(1000, origins)
for index in range(2 if IS_CONTROL else 40):
    require_success(run_studio_command(release_binary, origins, "publish", network.create_source(1000),
                                       f"/partner/{index}", key_directory="partner"))
for origin in origins:
    origin.reload_trust(["keys"])
time.sleep(1)
replace_disk(origins[0])
wait_until_ready(origins[0])

restart_daemon(origins[0], network.binary)
report_result(wait_until(lambda: is_ready(origins[0]), 20),
              f"expected status 200 from /readyz, got {get_admin_response(origins[0], '/readyz')}")

"""Detects this fault: a fetch installs a withdrawn version without asking the router that reaches the
origins, if routers that are cut off from them precede it in the path.

Trigger: three near routers lose the origins, and the channel then moves and its old target is unpublished.
The fourth router of the path is healthy.
Expected: every fetch installs the new target, because it asks its alternate routers before it accepts an
unconfirmed record. CONTROL=1 lists the healthy router second.
"""

import time

from harness import report_result, require_success
from operations import run_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

FETCH_COUNT = 8

studio = Studio(2)
network = studio.network
for version in (1, 2):
    studio.publish_tree(str(version), {"game": generate_bytes(version)})
studio.require_command("channel", "set", get_name("stable"), get_name("1"))
links = [network.add_link(origin, 100, 2) for origin in studio.origins]
routers = [network.start_router(f"isolated{index}", links) for index in range(3)]
wait_until_ready(*routers)
for router in routers:
    require_success(run_fetch(network.binary, [router], get_name("stable"), f"warm-{router.label}"))
for link in links:
    link.kill_process()
studio.require_command("channel", "set", get_name("stable"), get_name("2"))
studio.require_command("unpublish", get_name("1"))
time.sleep(8)
routers.insert(1 if IS_CONTROL else 3, studio.router)
path = ",".join(map(str, routers))
results = [require_success(run_fetch(network.binary, [path], get_name("stable"), f"output{index}")).result
           for index in range(FETCH_COUNT)]
outdated = [result for result in results if result["name"] != get_name("2")]
report_result(not outdated, f"{len(outdated)} of {FETCH_COUNT} fetches installed the withdrawn version; "
                            f"confirmed_by_origins: {[item['confirmed_by_origins'] for item in outdated]}")

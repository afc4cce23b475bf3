"""A backup path, such as a phone's hotspot, carries half or all of a download although a mirror on the main
link works.

MirrorSet uses every mirror at once, whether or not its path is a backup. PathSet opens a backup router
because the main mirror has no face, and the mirror is then never asked.

Promise (docs/mirrors.md): a backup path sends "nothing while another path delivers data" (docs/fetching.md),
and "the other settings of a path apply as for routers" (docs/mirrors.md).
Trigger: the main path is a mirror, and the backup path is (1) a mirror or (2) a router.
Expected: the backup path receives under 5% of the content. CONTROL=1 makes the main path a router.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os

from harness import NAME, create_network, report_result, require_success
from launcher_support import export_mirror, remove_proxy_variables, start_mirror_server

SIZE_BYTES = 60_000_000

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
routers = [network.start_router(f"edge{index}", origins) for index in range(2)]
network.publish_content(SIZE_BYTES, origins)
export_mirror(network, origins)
urls = [start_mirror_server(network) for _ in range(2)]
main_path = f"{routers[0]},pinned" if os.environ.get("CONTROL") == "1" else urls[0]

shares = {}
for kind, backup_path in (("mirror", urls[1]), ("router", f"{routers[1]},pinned")):
    fetch = require_success(network.fetch_name(NAME, [main_path, f"{backup_path},backup"]))
    shares[kind] = fetch.result["paths"][1]["bytes_received"] / SIZE_BYTES
report_result(max(shares.values()) < 0.05,
              f"a backup mirror has received {shares['mirror']:.0%} of the content, and a backup router "
              f"{shares['router']:.0%}")

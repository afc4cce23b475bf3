"""Detects this fault: honest routers keep redirecting consoles to a revoked router if the neighbor that
validated its address is revoked too.

Expected: 5 s after the revocations, the bootstrap router announces no router, and a new console does not
use `edge`. CONTROL=1 revokes `edge` first, so that `gateway` still withdraws the announcement.
"""

import os
import time

from harness import (
    NAME,
    NETWORK_KEY_ARGUMENTS,
    create_network,
    report_result,
    require_condition,
    require_success,
    run_tool,
    wait_until,
)


def start_enrolled_router(label, peers, settings=None):
    run_tool(
        f"{network.binary} enroll {label} --role router --network-key keys/network.key --output {label}.pem"
    )
    router = network.add_router(label, peers, {"identity": f"{label}.pem", **(settings or {})})
    del router.settings["network-key"]
    router.start_process()
    return router


def count_announced_routers():
    return bootstrap.get_status()["discovery"]["announced_router_count"]


network = create_network()
origins = network.start_origins(2)
network.publish_content(3_000_000, origins)
bootstrap = start_enrolled_router("bootstrap", origins, {"client-prefix": ["192.0.2.0/24"]})
gateway = start_enrolled_router("gateway", [bootstrap])
edge = start_enrolled_router(
    "edge", [gateway], {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/8"]}
)
require_condition(wait_until(lambda: count_announced_routers() == 1, 10), "edge was not announced")
require_success(network.fetch_name(NAME, [f"{edge},pinned"]))

for label in ("edge", "gateway") if os.environ.get("CONTROL") == "1" else ("gateway", "edge"):
    require_success(
        network.run_command(
            "revoke", [], [label, *NETWORK_KEY_ARGUMENTS, *(f"--origin={origin}" for origin in origins)]
        )
    )
    time.sleep(1)
time.sleep(4)
require_condition(
    bootstrap.get_status()["revoked_nodes"] == ["edge", "gateway"], "a revocation has not arrived"
)

fetch = require_success(network.fetch_name(NAME, [f"{bootstrap},cache=new-console"]))
router_address = fetch.result["paths"][0]["router"]
print("fetch:", fetch.format_outcome(), "confirmed_by_origins:", fetch.result["confirmed_by_origins"])
announced_count = count_announced_routers()
report_result(
    announced_count == 0 and router_address != edge.address,
    (
        f"expected no referral to the revoked router {edge}; the bootstrap router announces"
        f" {announced_count}, and a new console fetches from {router_address}"
    ),
)

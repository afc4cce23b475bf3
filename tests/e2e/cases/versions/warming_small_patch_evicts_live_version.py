"""Detects this fault: warming an embargoed patch of three bytes evicts a third of the live version.

Trigger: a router's cache holds 1.7 times the game. The operator follows the runbook: `publish --base
--embargo` of a version that changes only `version.txt`, then `prefetch`.

Expected: the router has both versions cached. With CONTROL=1, the version changes a large file instead.
"""

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_success
from operations import run_rankcast
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(origin_count=2)
router = studio.network.start_router("regional", studio.origins, {"cache-size": "100MiB"})


def run_router_command(kind, label):
    return require_success(run_rankcast(studio.network.binary, kind, get_name(label), "--via", str(router),
                                        *NETWORK_KEY_ARGUMENTS, "--json"))


def get_cached_share(label):
    rows = run_router_command("rollout", label).result["routers"]
    return next(row["cached_share"] for row in rows if row["router"] == str(router))


files = {f"data-{index:02}.pak": generate_bytes(index, 1_000_000) for index in range(60)}
files["version.txt"] = b"1.9"
studio.publish_tree("1.9", files)
run_router_command("prefetch", "1.9")
files |= {"data-03.pak": files["data-03.pak"] + b"2.0"} if IS_CONTROL else {"version.txt": b"2.0"}
publish = studio.publish_tree("2.0", files, "--base", get_name("1.9"), "--embargo")
run_router_command("prefetch", "2.0")
cached_share = get_cached_share("1.9")
report_result(cached_share > 0.99, f"expected a cached_share of 1 for the live version, got "
              f"{cached_share:.2f}; the publish stored {publish.result['stored_bytes']} bytes")

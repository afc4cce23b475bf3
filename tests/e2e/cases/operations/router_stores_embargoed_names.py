"""Detects this fault: a router receives the name of a version under embargo that nobody has requested there,
and its disk cache stores that name as plain text.

Expected: no file of the router has the name. With CONTROL=1, the name is not published.
"""

from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, wait_until_ready
from trees import create_tree, publish_tree

EMBARGOED_NAME = "/cilverne/unannounced-sequel/alpha-1"
RECORDS_PATH = Path("isp/cache/rankcast-cache.records")


def has_stored_name(name):
    return RECORDS_PATH.exists() and name.encode() in RECORDS_PATH.read_bytes()


network = create_network()
origins = network.start_origins(2)
router = network.start_router("isp", origins, {"disk-cache": "isp/cache", "disk-cache-size": "20MB"})
wait_until_ready(*origins, router)
if not IS_CONTROL:
    source = create_tree("build", {"game": b"data"})
    require_success(publish_tree(network, origins, source, EMBARGOED_NAME, "--embargo"))
network.publish_content(1000, origins)
require_condition(wait_until(lambda: has_stored_name(NAME), 20), "the router has not stored a later name")
has_name = has_stored_name(EMBARGOED_NAME)
report_result(not has_name, f"{RECORDS_PATH} has {EMBARGOED_NAME}: {has_name}")

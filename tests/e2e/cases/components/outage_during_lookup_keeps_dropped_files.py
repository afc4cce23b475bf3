"""A short outage of the router during a lookup makes an update keep the dropped files of the installed
version, with exit 0.

Promise: docs/components.md, in a directory without a record, a fetch compares the files with the earlier
public versions, and replaces the first one that matches; docs/guarantees.md, a partition only delays a fetch.
Trigger: another downloader has installed 1.0. The path loses all packets for 10 s from the first lookup of an
internal name. No mirror takes part.
Expected: the dropped file is gone after this fetch and a second one. CONTROL=1 omits the outage.
"""

import shutil
import time

from connectors import MirroredNetwork
from harness import report_result, require_condition, require_success, start_relay
from operations import read_tree
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

OUTAGE_S = 10

studio = MirroredNetwork()
data = generate_bytes(1)
studio.require_command(
    "publish", write_tree("first", {"data": data, "dropped": generate_bytes(2)}), "/game/1.0"
)
source = write_tree("second", {"data": flip_scattered_bits(data, 5)})
studio.require_command("publish", source, "/game/2.0", "--base", "/game/1.0")
shutil.copytree("first", "output")
lookup_times = []


def drop_during_outage(payload, is_downlink):
    if not is_downlink and b"/.rankcast/" in payload:
        lookup_times.append(time.monotonic())
    is_in_outage = not IS_CONTROL and lookup_times and time.monotonic() < lookup_times[0] + OUTAGE_S
    return None if is_in_outage else payload


path = f"{start_relay(studio.router, drop_during_outage)},pinned"
fetch = studio.run_fetch("/game/2.0", [path], "output", timeout_s=60)
require_condition(lookup_times, "the fetch has looked up no internal name")
require_success(studio.run_fetch("/game/2.0", [studio.router], "output"))
report_result(
    read_tree("output") == read_tree(source),
    f"expected only the files of 2.0, got {sorted(read_tree('output'))} after {fetch.format_outcome()[:200]}",
)

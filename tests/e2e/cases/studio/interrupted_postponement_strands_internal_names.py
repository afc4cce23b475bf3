"""An interrupted postponement with a new key leaves a version whose internal names have the previous key.

Promise: docs/deployment.md, Rotating keys: `embargoes` with the old key lists the versions that still need
the new one, and signing a name "also moves the name's aliases and rollback deltas".
Trigger: `release --at LATER --key NEW` is killed as soon as the origins show the new key. The operator
repeats it for each name that `embargoes --key OLD` lists, and removes the old key.
Expected: the version installs after its release. With CONTROL=1, the command is not killed.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on wall time.
"""

import random
import time

from harness import report_result, require_condition, wait_until
from operations import IS_CONTROL, read_tree, run_fetch
from recovery_support import RestoreStudio
from studio import format_time, write_tree

BASE, VERSION = "/cilverne/starfall/1.0", "/cilverne/starfall/2.0"
NEW = {"key_directories": ("new",)}


def list_old_names():
    return [entry["name"] for entry in studio.require_command("embargoes", "/").result["publications"]]


studio = RestoreStudio(3, ("keys", "new"))
assets = random.Random(1).randbytes(3_000_000)
studio.require_command("publish", write_tree("one", {"assets": assets, "game": b"1"}), BASE)
studio.require_command(
    "publish", write_tree("two", {"assets": assets, "game": b"2"}), VERSION, "--base", BASE, "--embargo"
)
studio.require_command("release", VERSION, "--at", format_time(time.time() + 30))
require_condition(list_old_names() == [VERSION], "the old key does not list the version")
links = [studio.network.add_link(origin, 100, 300) for origin in studio.origins]
release_time = time.time() + 32
arguments = ["release", VERSION, "--at", format_time(release_time)]
command = studio.start_command(*arguments, origins=links, **NEW)
if not IS_CONTROL:
    wait_until(lambda: not list_old_names(), 20)
    command.process.kill()
command.wait_for_exit()
remaining_names = list_old_names()
if remaining_names:
    studio.require_command(*arguments, **NEW)
for daemon in (*studio.origins, studio.router):
    daemon.reload_trust(["new"])
time.sleep(max(0, release_time + 3 - time.time()))
fetch = run_fetch(studio.binary, [studio.router], VERSION, "output", key_directories=("new",))
report_result(
    fetch.exit_code == 0 and read_tree("output") == read_tree("two"),
    f"the postponement: exit {command.exit_code}; the old key lists {remaining_names}; "
    f"the fetch: {fetch.format_outcome()}",
)

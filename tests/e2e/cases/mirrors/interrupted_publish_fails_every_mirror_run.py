"""After a publish was killed during the vote on a rollback delta, every `mirror` run waits for `--timeout`
and exits 3.

Promise: docs/mirrors.md, a run exports each released name, and fails only for a content that it cannot copy.
This content is not published, and all released names can be fetched.
Trigger: the publish of 1.1 is killed after its version is public, when an origin has the vote on an internal
name of 1.0.
Expected: the second `mirror` run exits 0. With CONTROL=1, nothing interrupts the publish.
"""

import signal
import time

from connectors import MirroredNetwork
from harness import PUBLISHER_ARGUMENTS, report_result, require_condition, require_success
from operations import start_rankcast
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

studio = MirroredNetwork()
data = generate_bytes(1, 1_000_000)
studio.require_command("publish", write_tree("first", {"data": data}), "/game/1.0")
links = [studio.network.add_link(origin, 100, 100) for origin in studio.origins]
publish = start_rankcast(
    studio.binary,
    "publish",
    write_tree("second", {"data": flip_scattered_bits(data, 5)}),
    "/game/1.1",
    "--base",
    "/game/1.0",
    "--quiet",
    *(f"--origin={link}" for link in links),
    *PUBLISHER_ARGUMENTS,
)


def has_internal_vote(origin):
    try:
        return any(
            b"/game/1.0/.rankcast/" in path.read_bytes() for path in origin.store.glob("records/*.vote")
        )
    except FileNotFoundError:
        return False


while publish.process.poll() is None and (IS_CONTROL or not any(map(has_internal_vote, studio.origins))):
    time.sleep(0.002)
publish.process.kill()
publish.wait_for_exit()
require_condition(
    IS_CONTROL or publish.exit_code == -signal.SIGKILL, "the publish ended before its vote was observed"
)
time.sleep(1)
for name in ("/game/1.0", "/game/1.1"):
    require_success(studio.run_fetch(name, [studio.router], "output"))
mirror = [studio.run_mirror("--timeout", 3) for _ in range(2)][-1]
report_result(mirror.exit_code == 0, f"expected exit 0 from the second run, got {mirror.format_outcome()}")

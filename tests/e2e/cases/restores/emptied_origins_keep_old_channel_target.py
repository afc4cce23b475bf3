"""Detects this fault: origins whose stores are all empty start a new network at epoch 0. A router that
returns later keeps the higher records of the old network, so it does not serve the acknowledged target of a
channel.

Promise: docs/guarantees.md: confirmed resolves are linearizable, and a channel never goes back.
Trigger: all stores are emptied while the router is paused. The studio publishes 2.0 and sets the channel
before the router returns.
Expected: the origins refuse the publish until `recover-history`, or the router resolves the channel to 2.0.
With CONTROL=1, `recover-history` runs before the publish.
"""

import signal
import time

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, FIRST, OLD, NEW = (f"/game/{label}" for label in ("live", "1.0", "1.1", "2.0"))

studio = RestoreStudio()
for name in (FIRST, OLD):
    studio.publish_file(name)
    studio.require_command("channel", "set", LIVE, name)
require_condition(studio.resolve_name(LIVE) == OLD, "the router does not serve the channel")

studio.router.process.send_signal(signal.SIGSTOP)
studio.restore_stores(None)
if (
    IS_CONTROL
    or studio.run_command("publish", studio.network.create_source(100), "/game/notes").exit_code != 0
):
    studio.recover_history()
studio.publish_file(NEW)
studio.require_command("channel", "set", LIVE, NEW)
studio.router.process.send_signal(signal.SIGCONT)
time.sleep(8)
target = studio.resolve_name(LIVE)
report_result(target == NEW, f"expected {LIVE} to resolve to {NEW}, got {target}")

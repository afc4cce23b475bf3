"""`mirror DIRECTORY PREFIX` silently deletes a channel of the prefix once its target is outside the prefix.

Promise: docs/mirrors.md: the command exports each released name, "with its deltas and channels".
Trigger: the studio promotes a tested build by pointing /starfall/live to /candidates/2.0.
Expected: a console fetches the channel from the mirror, or `mirror` names the channel in a warning or an
error. With CONTROL=1, the build is /starfall/2.0.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import report_result
from operations import IS_CONTROL

CHANNEL = "/starfall/live"

studio = MirroredNetwork()
for name in ("/starfall/1.0", "/starfall/2.0" if IS_CONTROL else "/candidates/2.0"):
    studio.require_command("publish", studio.network.create_source(100_000), name)
    studio.require_command("channel", "set", CHANNEL, name)
    mirror = studio.run_mirror("/starfall")
fetch = studio.run_fetch(CHANNEL, [MirrorServer()], "output", timeout_s=3)
report_result(fetch.exit_code == 0 or CHANNEL in mirror.stderr,
              f"mirror ends with {mirror.format_outcome()}, and the fetch with {fetch.format_outcome()}")

"""Intact stores count as restored after `chown -R`, so a restart of all origins cancels a scheduled release.

Promise: docs/releases.md: the origins make a scheduled release by themselves. docs/recovery-guide.md: "A
crash, pause or partition of a node needs no action but its restart". docs/name-history.md mentions `chown
-R`, but not this effect.
Trigger: each start sets the owner of the store's files, as a container runtime or an entry point does. No
byte or owner changes. All origins restart before the release time.
Expected: a console fetches the version after that time, as with 0.4.0. With CONTROL=1, the starts set no
owner.
"""

import datetime
import subprocess
import time

from harness import report_result, require_trigger
from operations import IS_CONTROL, get_status
from recovery_support import RestoreStudio

NAME = "/game/2.0"

studio = RestoreStudio()
studio.publish_file(NAME, "--embargo")
release_time = int(time.time()) + 15
studio.require_command(
    "release", NAME, "--at", f"{datetime.datetime.utcfromtimestamp(release_time).isoformat()}Z"
)
studio.wait_for_replication()
studio.stop_origins()
if not IS_CONTROL:
    for origin in studio.origins:
        subprocess.run(["chown", "-R", "0:0", origin.store], check=True)
studio.start_origins()
require_trigger(time.time() < release_time, "the restart has ended after the release time")
time.sleep(release_time + 8 - time.time())
outcome = studio.resolve_name(NAME)
states = [get_status(origin)["voting"]["state"] for origin in studio.origins]
report_result(
    outcome == NAME, f"8 s after the release time, a fetch gives {outcome}; the origins are {states}"
)

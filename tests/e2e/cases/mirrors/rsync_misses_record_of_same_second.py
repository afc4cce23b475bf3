"""A record that changes twice within a second is never copied by rsync, so the web server keeps the channel's
old target.

Both files have one size, and rsync compares modification times in whole seconds, as does the ETag of nginx.

Promise: docs/mirrors.md, the studio runs `mirror` "after each change and from a timer", and uploads the
directory.
Trigger: a script runs `channel set`, `mirror` and `rsync -a` twice within one second. The timer repeats the
last two later.
Expected: the copy has the channel's last target. CONTROL=1 waits for the next second between the changes.
"""

import time

from connectors import MirrorServer
from harness import report_result, require_success, require_trigger, run_tool
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile


def upload_mirror():
    require_success(studio.run_mirror())
    run_tool("rsync -a --delete-after mirror/ web/")


def wait_for_next_second():
    time.sleep(1.02 - time.time() % 1)


studio = MirroredFile()
studio.require_command("publish", studio.network.create_source(1_000_000), "/game/1.1")
upload_mirror()
for _ in range(10):
    wait_for_next_second()
    start_time = time.time()
    studio.require_command("channel", "set", "/game/stable", "/game/1.1")
    upload_mirror()
    if IS_CONTROL:
        wait_for_next_second()
    studio.require_command("channel", "set", "/game/stable", VERSION_NAME)
    is_same_second = time.time() < int(start_time) + 0.7
    upload_mirror()
    if IS_CONTROL or is_same_second:
        break
require_trigger(IS_CONTROL or is_same_second, "the changes were not within one second")
time.sleep(2)
upload_mirror()
fetch = studio.run_fetch("/game/stable", [MirrorServer("web")], OUTPUT)
report_result(
    studio.is_installed(),
    f"expected {VERSION_NAME}, got {fetch.result.get('name')} with {fetch.format_outcome()}",
)

"""After a system suspend, a fetch commits a withdrawn version with a mirror record that has expired
meanwhile.

Promise: docs/mirrors.md, a fetch "commits only while [the record] is valid".
Trigger: the console is suspended during its download for longer than --lifetime. The studio withdraws the
version, and `mirror` deletes it. The CDN still has the objects in its cache, but not the record.
Expected: no output. CONTROL=1 stops the process for the same time, which CLOCK_MONOTONIC counts.
"""

import os
import shutil
from pathlib import Path

from connectors import MirrorServer
from harness import report_result, require_condition, require_success, wait_until
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile, SystemSuspend

LIFETIME_S = 20

mirror_arguments = ["--lifetime", LIFETIME_S]
studio = MirroredFile(8_000_000, mirror_arguments=mirror_arguments)
shutil.copytree("mirror/content", "cdn/content")
Path("cdn/names").symlink_to("../mirror/names")
server, suspend = MirrorServer("cdn", bytes_per_second=2e6), SystemSuspend()
os.environ.update(suspend.environment)
fetch = studio.start_fetch(VERSION_NAME, [server], OUTPUT)
del os.environ["LD_PRELOAD"]
require_condition(wait_until(lambda: len(server.requested_paths) > 3, 5), "the download has not started")
suspend.suspend_process(fetch.process)
studio.require_command("unpublish", VERSION_NAME)
require_success(studio.run_mirror(*mirror_arguments))
require_condition(
    not OUTPUT.exists() and not os.listdir("mirror/names"), "the withdrawal was not before the commit"
)
suspend.resume_process(fetch.process, LIFETIME_S + 2, counts_duration=IS_CONTROL)
require_condition(
    fetch.wait_for_exit().exit_code >= 0, f"a signal has ended the fetch: {fetch.format_outcome()}"
)
report_result(not OUTPUT.exists(), f"expected no output with an expired record, got {fetch.format_outcome()}")

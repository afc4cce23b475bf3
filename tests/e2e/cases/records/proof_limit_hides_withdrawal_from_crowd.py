"""Detects this fault: after an unpublish, most consoles of a crowd exit 3 instead of 4, because each needs
its own proof of the withdrawal.

Promise: docs/name-history.md, Resolving a name: a withdrawal ends a running fetch within a one-way delay.
Trigger: more consoles wait at one router than it makes proofs within their --timeout, and their trust file is
that of `keygen`. With CONTROL=1, the file lacks the network's public key, so they need no proof.
Expected: every fetch exits 4.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on real time, and starts 400 processes.
"""

import re
import resource
import time
from collections import Counter
from pathlib import Path

from harness import report_result, require_condition, wait_until
from operations import IS_CONTROL, get_admin_response, start_fetch
from recovery_support import RestoreStudio

NAME = "/cilverne/starfall/2.0"
CONSOLE_COUNT = 400
TIMEOUT_S = 5

studio = RestoreStudio(3)
resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
studio.publish_file(NAME, "--embargo")
trust_text = Path("keys/publisher.pub").read_text()
Path("console").mkdir()
if IS_CONTROL:
    trust_text = trust_text.split("Default network key:")[0]
Path("console/publisher.pub").write_text(trust_text)


def count_sessions():
    metrics = get_admin_response(studio.router, "/metrics")[1]
    return int(re.search(r'^rankcast_faces{role="client"} (\d+)', metrics, re.MULTILINE)[1])


fetch_options = {"key_directories": ("console",), "timeout_s": TIMEOUT_S}
fetches = [
    start_fetch(studio.binary, [studio.router], NAME, f"console/{index}", "--wait", **fetch_options)
    for index in range(CONSOLE_COUNT)
]
require_condition(wait_until(lambda: count_sessions() >= CONSOLE_COUNT, 60), "the consoles did not connect")
time.sleep(2)
require_condition(all(fetch.process.poll() is None for fetch in fetches), "a console has stopped waiting")

start_time = time.monotonic()
studio.require_command("unpublish", NAME)
exit_counts = Counter(fetch.wait_for_exit().exit_code for fetch in fetches)
report_result(
    set(exit_counts) == {4},
    f"of {CONSOLE_COUNT} fetches, {exit_counts[4]} exited 4 and {exit_counts[3]} exited 3; "
    f"the last ended {time.monotonic() - start_time:.1f} s after the unpublish",
)

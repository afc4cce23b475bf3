"""The first run of an upgraded `mirror` deletes all restricted content before it has copied any.

Promise: a mirror of 0.5.0 opens whole, or through a migration. docs/mirrors.md:
an interrupted run resumes, and a console also reads a mirror of 0.5.0.
Trigger: the origins become unreachable during that run. The console has a token of 0.5.0.
Expected: the mirror still supplies the version, as it did before the run. With CONTROL=1, the interrupted run
is one of 0.5.0. It needs RANKCAST_FE78E7EC.
"""

import time
from pathlib import Path
from unittest import mock

from connectors import MirroredNetwork, MirrorServer
from harness import hash_file, report_result, require_success, wait_until
from operations import IS_CONTROL, get_release_binary

NAME, ISSUER_ARGUMENT = "/paid/game/1.0", "--issuer-key=paid/issuer.key"

studio, server = MirroredNetwork({"paid": "/paid"}), MirrorServer()
previous_release = mock.patch.object(studio, "binary", get_release_binary("RANKCAST_FE78E7EC"))
source = studio.network.create_source(10_000_000)
studio.require_command("publish", source, NAME, key_directory="paid")
with previous_release:
    token_arguments = studio.issue_token("paid", "/paid")
    require_success(studio.run_mirror(ISSUER_ARGUMENT))
require_success(studio.run_fetch(NAME, [server], "before", *token_arguments))
old_directory = next(Path("mirror/content").iterdir())
links = [studio.network.add_link(origin, 2, 10) for origin in studio.origins]
with mock.patch.object(studio, "binary", previous_release.new if IS_CONTROL else studio.binary):
    run = studio.start_mirror(ISSUER_ARGUMENT, "--timeout=4", origins=links)
wait_until(lambda: not old_directory.exists() or run.process.poll() is not None, 10)
time.sleep(1)
for link in links:
    link.kill_process()
run.wait_for_exit()
fetch = studio.run_fetch(NAME, [server], "after", *token_arguments)
report_result(
    hash_file(Path("after")) == hash_file(source),
    f"the run: exit {run.exit_code}; the fetch after it: {fetch.format_outcome()}",
)

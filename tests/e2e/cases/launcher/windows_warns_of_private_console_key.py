"""On Windows, every fetch with a token warns that all users can read the console's key, and advises `chmod
600`.

Promise: docs/platforms.md: the client works on Windows. The warning is false there, and its remedy does not
exist.
Trigger: rankcast.exe reads a key file that only its owner can read. The C runtime reports read access for
every file.
Expected: no warning. With CONTROL=1, the Linux program reads the same file. Needs `scripts/cross-build
windows-x86_64`.
"""

from pathlib import Path

from connectors import MirroredNetwork
from harness import report_result, require_success
from operations import IS_CONTROL
from wine_client import WindowsClient

NAME = "/paid/starfall/1.0"

studio = MirroredNetwork({"paid": "/paid"})
studio.require_command("publish", studio.network.create_source(500_000), NAME, key_directory="paid")
arguments = ["--trust=paid/publisher.pub", *studio.issue_token("paid", "/paid")]
Path("console.key").chmod(0o600)
fetch = require_success(studio.run_fetch(NAME, [studio.router], "output", *arguments) if IS_CONTROL
                        else WindowsClient().fetch_name(NAME, studio.router, "output", *arguments))
report_result("warning" not in fetch.stderr, f"expected no warning, got {fetch.format_outcome()}")

"""rankcast.exe accepts `--token` only with `--console-key`, but has no command that creates that key.

Promise: docs/entitlements.md: "The console creates its key" with `rankcast token keygen`.
docs/launcher-guide.md: a launcher can run the command instead of linking the library.
Trigger: a Windows console follows the steps of docs/entitlements.md.
Expected: it fetches the restricted name. With CONTROL=1, a Linux host creates its key. Needs
`scripts/cross-build windows-x86_64`.
"""

from pathlib import Path

from connectors import MirroredNetwork
from harness import report_result
from operations import IS_CONTROL
from wine_client import WindowsClient

NAME = "/paid/starfall/1.0"

studio = MirroredNetwork({"paid": "/paid"})
windows = WindowsClient()
studio.require_command("publish", studio.network.create_source(500_000), NAME, key_directory="paid")
if not IS_CONTROL:
    keygen = windows.start_program(windows.directory / "bin/rankcast.exe", "token", "keygen", "console.key")
    public_key, stderr = keygen.communicate()
    if keygen.returncode != 0:
        report_result(False, f"token keygen exits {keygen.returncode} ({' '.join(stderr.split())})")
    Path("console.pub").write_text(public_key)
fetch = windows.fetch_name(
    NAME, studio.router, "output", "--trust=paid/publisher.pub", *studio.issue_token("paid", "/paid")
)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")

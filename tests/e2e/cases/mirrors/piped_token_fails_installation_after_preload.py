"""With a token from a pipe, `fetch --preload --wait` preloads the version, and then refuses to install it.

Promise (docs/entitlements.md): only a missing, expired or foreign token gives exit 8. A plain fetch accepts
a pipe.
Trigger: the launcher passes a token of one hour through a pipe, which keeps it off the disk.
Expected: `fetch --preload --wait` and `verify` exit 0. CONTROL=1 passes the token in a regular file.
"""

import subprocess
from pathlib import Path

from connectors import MirroredNetwork
from harness import report_result, require_condition
from studio import IS_CONTROL, generate_bytes, write_tree

studio = MirroredNetwork({"paid": "/paid"})
studio.require_command("publish", write_tree("build", {"data": generate_bytes(1)}), "/paid/1.0",
                       key_directory="paid")
studio.issue_token("paid", "/paid")


def run_with_token(*arguments):
    return subprocess.run(
        [studio.binary, *arguments, f"--via={studio.router}", "--trust=paid/publisher.pub",
         "--console-key=console.key", "--token", "console.token" if IS_CONTROL else "/dev/stdin"],
        input=Path("console.token").read_text(), capture_output=True, text=True)


fetch = run_with_token("fetch", "/paid/1.0", "--output=first")
require_condition(fetch.returncode == 0, f"the plain fetch has failed: {fetch.stderr}")
preload = run_with_token("fetch", "/paid/1.0", "--output=second", "--preload", "--wait", "--quiet")
verification = run_with_token("verify", "first", "/paid/1.0")
report_result(
    preload.returncode == verification.returncode == 0,
    f"expected exit 0 twice, got {preload.returncode} for the preload ({preload.stderr.strip()}), "
    f"and {verification.returncode} for verify",
)

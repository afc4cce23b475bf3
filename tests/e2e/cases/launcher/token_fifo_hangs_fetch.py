"""With a named pipe as --token, a fetch that has lasted half of the token's lifetime never exits.

Promise: docs/entitlements.md, Renewal, a fetch continues while its token is valid; docs/fetching.md, SIGTERM
ends the command.
Trigger: the launcher writes a token of 10 s once into a FIFO, and the download takes 7 s.
Expected: exit 0 within 20 s. CONTROL=1 uses a regular file.
"""

import os
import signal
import threading
from pathlib import Path

from connectors import MirroredNetwork
from harness import hash_file, report_result, wait_until
from platform_support import IS_CONTROL, OUTPUT

studio = MirroredNetwork({"paid": "/paid"})
source = studio.network.create_source(8_000_000)
studio.require_command("publish", source, "/paid/1.0", key_directory="paid")
token_arguments = studio.issue_token("paid", "/paid", lifetime_s=10)
if not IS_CONTROL:
    token_path = Path("console.token")
    token = token_path.read_text()
    token_path.unlink()
    os.mkfifo(token_path)
    threading.Thread(target=token_path.write_text, args=[token], daemon=True).start()
fetch = studio.start_fetch("/paid/1.0", [studio.router], OUTPUT, *token_arguments, "--rate-limit", "10Mbit/s")
if wait_until(lambda: fetch.process.poll() is not None, 20):
    report_result(fetch.wait_for_exit().exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
fetch.process.send_signal(signal.SIGTERM)
has_exited = wait_until(lambda: fetch.process.poll() is not None, 5)
report_result(
    False,
    (
        f"the fetch still runs after 20 s; output complete: {hash_file(OUTPUT) == hash_file(source)}; "
        f"exit after SIGTERM: {has_exited}"
    ),
)

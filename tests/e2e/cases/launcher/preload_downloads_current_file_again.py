"""`fetch --preload` downloads all of a plain file that the output already is.

Promise (docs/releases.md, Preloading): a preload downloads the same as a fetch.
Trigger: the launcher preloads a channel whose target is installed. `--preload --wait` does so at each run.
Expected: less than a tenth of the file is downloaded. CONTROL=1 publishes the same bytes in a directory.
"""

from connectors import MirroredNetwork
from harness import report_result, require_success
from studio import IS_CONTROL, count_received_bytes, generate_bytes, write_tree

SIZE_BYTES = 10_000_000

studio = MirroredNetwork()
build = write_tree("build", {"data": generate_bytes(1, SIZE_BYTES)})
studio.require_command("publish", build if IS_CONTROL else build / "data", "/game/1.0")
studio.require_command("channel", "set", "/game/next", "/game/1.0")
require_success(studio.run_fetch("/game/next", [studio.router], "output", timeout_s=60))
preload = require_success(
    studio.run_fetch("/game/next", [studio.router], "output", "--preload", timeout_s=60))
received_bytes = count_received_bytes(preload)
report_result(received_bytes < SIZE_BYTES / 10,
              f"the preload has received {received_bytes} bytes for a current output of {SIZE_BYTES}")

"""Detects this fault: an installation downloads the whole update again after a preload that has exited 0.

Expected: the installation downloads less than 1 MB. With CONTROL=1, 1.1 is unpublished after the preload
has ended.
"""

import signal

from harness import report_result, require_success
from preloaded_chain import OUTPUT, publish_chain, start_partial_preload
from studio import IS_CONTROL, Studio, count_received_bytes, get_name

MAX_INSTALLATION_BYTES = 1_000_000

studio = Studio(origin_count=2)
publish_chain(studio)
preload = start_partial_preload(studio)
if IS_CONTROL:
    preload.process.wait()
# The pause only ensures that the direct delta exists when the preload makes its next plan, also on a loaded
# host.
preload.process.send_signal(signal.SIGSTOP)
studio.require_command("unpublish", get_name("1.1"))
preload.process.send_signal(signal.SIGCONT)
require_success(preload.wait_for_exit())
installation = require_success(studio.fetch_name(get_name("1.2"), OUTPUT))
report_result(
    count_received_bytes(installation) < MAX_INSTALLATION_BYTES,
    (
        f"the preload downloaded {count_received_bytes(preload) / 1e6:.1f} MB and exited 0; the installation"
        f" downloaded {count_received_bytes(installation) / 1e6:.1f} MB"
    ),
)

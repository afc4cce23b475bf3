"""Under a restricted prefix, `publish` with an absent --base exits 8 with "no token is available", although
it has the prefix's key.

Promise: docs/cli.md: exit 4 is "not found", and 8 a missing or refused token. docs/entitlements.md: the
publisher key signs the token "with which `publish` reads its bases".
Trigger: the command reads the first replies of two origins in one pass of its event loop. To make that
likely, it is stopped for up to 30 ms at a time, as on a busy build server. With CONTROL=1, the prefix is not
restricted.
Expected: each of 100 publishes exits 4.
"""

import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result
from operations import wait_until_ready
from studio import IS_CONTROL, generate_bytes, write_tree

KEY_ARGUMENTS = ["--key", "paid/publisher.key", *NETWORK_KEY_ARGUMENTS]

network = create_network()
subprocess.run(
    [
        network.binary,
        "keygen",
        "paid",
        *NETWORK_KEY_ARGUMENTS,
        *([] if IS_CONTROL else ["--restrict", "/paid"]),
    ],
    check=True,
    capture_output=True,
)
origins = network.start_origins(2, {"trust": ["keys/publisher.pub", "paid/publisher.pub"]})
wait_until_ready(*origins)
links = [network.add_link(origin, 100, rtt_ms) for origin, rtt_ms in zip(origins, (6, 12))]
source = write_tree("source", {"level": generate_bytes(0)})


def publish_with_missing_base(index):
    publish = network.start_command(
        "publish",
        links,
        [source, "/paid/game/2.0", "--base", "/paid/game/1.0", "--quiet", *KEY_ARGUMENTS],
        timeout_s=30,
    )
    rng = random.Random(index)
    while publish.process.poll() is None:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            publish.process.send_signal(signal_number)
            time.sleep(rng.uniform(0, 0.03 if signal_number == signal.SIGSTOP else 0.01))
    return publish.wait_for_exit()


with ThreadPoolExecutor(4) as pool:
    failures = [
        publish for publish in pool.map(publish_with_missing_base, range(100)) if publish.exit_code != 4
    ]
report_result(
    not failures,
    f"{len(failures)} of 100 publishes did not exit 4"
    + "".join(f": {publish.format_outcome()}" for publish in failures[:1]),
)

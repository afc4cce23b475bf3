"""`mirror` derives the public key of every --issuer-key twice for each name, also for a public one.

Promise: docs/mirrors.md (a run "copies only missing objects"; "a later withdrawal or rollback waits for it").
Trigger: 60 restricted prefixes without any name, and 1,000 public names. A run that changes nothing has all
issuer keys.
Expected: it needs at most twice the CPU time of a run without them.

With CONTROL=1, there is one restricted prefix.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import subprocess

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_mirror, publish_names
from sizes import start_origins_in_memory

network = create_network()
labels = [f"paid{index}" for index in range(1 if IS_CONTROL else 60)]
for label in labels:
    subprocess.run(
        [network.binary, "keygen", label, f"--restrict=/{label}", "--network-key=keys/network.key"],
        check=True,
        capture_output=True,
    )
origins = start_origins_in_memory(network, 2)
publish_names(origins, "/game/build-", 1000, "equal")
directory = create_memory_directory("mirror", 100 << 20)
trust_arguments = [f"--trust={label}/publisher.pub" for label in labels]
require_success(measure_mirror(network, origins, directory, *trust_arguments))
public_run = require_success(measure_mirror(network, origins, directory, *trust_arguments))
issuer_run = require_success(
    measure_mirror(
        network,
        origins,
        directory,
        *trust_arguments,
        *(f"--issuer-key={label}/issuer.key" for label in labels),
    )
)
report_result(
    issuer_run.cpu_s <= 2 * public_run.cpu_s,
    (
        f"a run needs {public_run.cpu_s:.1f} s of CPU time, and {issuer_run.cpu_s:.1f} s with"
        f" {len(labels)} issuer keys"
    ),
)

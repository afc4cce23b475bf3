"""Detects this fault: a repeated `publish --base --embargo` after the release adds no successor marker.

The base is a plain file. The changelog advises the repeated publish, so that consoles of release 968c958 can
roll back with a delta. Expected: such a console then downloads a delta. CONTROL=1 repeats the publish without
--embargo. RANKCAST_968C958 names the program of that release.
"""

import time
from pathlib import Path

from harness import report_result, require_success
from operations import get_release_binary, run_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
console_binary = get_release_binary("RANKCAST_968C958")
wait_until_ready(*studio.origins, studio.router)
base_name, name = get_name("1.0"), get_name("1.1")
base_source, source = studio.network.create_source(SIZE_BYTES), Path("successor")
source.write_bytes(flip_scattered_bits(base_source.read_bytes(), 0))
studio.require_command("publish", base_source, base_name)
studio.require_command("publish", source, name, "--base", base_name, "--embargo")
studio.require_command("release", name)
studio.require_command("publish", source, name, "--base", base_name, *(() if IS_CONTROL else ("--embargo",)))
time.sleep(1)
require_success(run_fetch(console_binary, [studio.router], name, "output"))
rollback = require_success(run_fetch(console_binary, [studio.router], base_name, "output"))
received_bytes = count_received_bytes(rollback)
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")

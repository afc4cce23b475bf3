"""Detects this fault: versions with names of 420 bytes never get a rollback delta, although the manual
allows about 430.

Expected: the publish refuses the name with exit 2, or a rollback downloads a delta. CONTROL=1 uses names
of 300 bytes.
"""

from pathlib import Path

from harness import report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
base_name, name = (get_name(label).ljust(300 if IS_CONTROL else 420, "x") for label in ("1.0-", "1.1-"))
base_source, source = studio.network.create_source(SIZE_BYTES), Path("successor")
source.write_bytes(flip_scattered_bits(base_source.read_bytes(), 0))
studio.require_command("publish", base_source, base_name)
publish = studio.run_command("publish", source, name, "--base", base_name)
if publish.exit_code == 2:
    report_result(True, "the publish has refused the name")
require_success(publish)
require_success(studio.fetch_name(name, "output"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(base_name, "output")))
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")

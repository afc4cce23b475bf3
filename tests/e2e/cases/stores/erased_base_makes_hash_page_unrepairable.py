"""Detects this fault: after the unpublish of a base, one flipped bit in a hash of its erased data makes a
live version unusable.

Expected: the version is fetchable, as it is after the same damage to any other hash page. CONTROL=1 keeps
the base published.
"""

import shutil
from pathlib import Path

from harness import create_network, flip_bit, hash_file, report_result, require_success
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from studio import get_name

HASH_BYTES = 32
ERASED_GENERATION_INDEX = 30

network = create_network()
origins = network.start_origins(2)
wait_until_ready(*origins)
base_source, source = network.create_source(20_000_000), Path("version")
data = base_source.read_bytes()
source.write_bytes(data[:3_000_000] + data[-3_000_000:])
base_name, name = get_name("1.0"), get_name("1.1")
base = require_success(run_studio_command(network.binary, origins, "publish", base_source, base_name))
require_success(run_studio_command(network.binary, origins, "publish", source, name, "--base", base_name))
if not IS_CONTROL:
    require_success(run_studio_command(network.binary, origins, "unpublish", base_name))

for origin in origins:
    stop_daemon(origin)
flip_bit(
    origins[0].store / "content" / f"{base.result['content_id']}.hashes", ERASED_GENERATION_INDEX * HASH_BYTES
)
shutil.rmtree(origins[1].store)
for origin in origins:
    origin.start_process()
fetch = network.fetch_name(name, [network.start_router("edge", origins)], timeout_s=12)
report_result(fetch.sha256 == hash_file(source), f"fetch: {fetch.format_outcome()}")

"""Detects this fault: a content is unavailable for good although each generation and each hash is intact
on a running holder.

Expected: the holders repair each other, and the fetch succeeds. CONTROL=1 damages only the generations.
"""

from harness import NAME, create_network, flip_bit, report_result
from operations import IS_CONTROL, stop_daemon, wait_until_ready

GENERATION_BYTES, HASH_BYTES = 262_144, 32

network = create_network()
origins = network.start_origins(2)
wait_until_ready(*origins)
publish = network.publish_content(3_000_000, origins)
for origin in origins:
    stop_daemon(origin)
for origin, generation_index in zip(origins, (2, 7)):
    flip_bit(next(origin.store.glob("content/*.data")), generation_index * GENERATION_BYTES)
    if not IS_CONTROL:
        flip_bit(next(origin.store.glob("content/*.hashes")), generation_index * HASH_BYTES)
    origin.start_process()
router = network.start_router("edge", origins)
fetch = network.fetch_name(NAME, [router], timeout_s=20)
report_result(fetch.sha256 == publish.sha256, f"fetch with both holders up: {fetch.format_outcome()}")

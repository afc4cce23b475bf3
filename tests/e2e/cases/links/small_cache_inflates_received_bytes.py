"""Detects this fault in the simulator: behind three routers with 4 MiB caches, 30 consoles receive far
more bytes than their content has.

Expected: they receive at most 1.2 times its size. CONTROL=1 uses caches of 64 MiB.
"""

from harness import create_network, report_result
from small_cache_crowd import CONTENT_BYTES, simulate_consoles

consoles = simulate_consoles(create_network().binary, seed=1, console_count=30, router_count=3)
received_bytes = sum(path["bytes_received"] for console in consoles for path in console["interfaces"])
ratio = received_bytes / (len(consoles) * CONTENT_BYTES)
report_result(ratio <= 1.2, f"expected at most 1.2 times the content's bytes, got {ratio:.2f}")

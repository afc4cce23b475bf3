"""Detects this fault: a router gets about 3 Mbit/s from origins whose segmented messages arrive only with
up to two segments.

The router's namespace drops each UDP packet above 3,000 bytes that arrives on its veth device.
Expected: a fetch of 30 MB through the cold router ends within 10 s. CONTROL=1 drops nothing.
"""

from dropped_segments import run_segmentation_case

run_segmentation_case(max_message_bytes=3000, deadline_s=10)

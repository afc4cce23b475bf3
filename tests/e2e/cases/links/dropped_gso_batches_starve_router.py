"""Detects this fault: a router gets under 1 Mbit/s from origins whose segmented messages are lost after
sendmmsg() has accepted them, as behind a defective virtual network card.

The router's namespace drops each UDP packet above 1,500 bytes that arrives on its veth device.
Expected: a fetch of 30 MB through the cold router ends within 40 s. CONTROL=1 drops nothing.
"""

from dropped_segments import run_segmentation_case

run_segmentation_case(max_message_bytes=1500, deadline_s=40)

"""Detects this fault: a launcher cannot tell a fetch that waits for its turn from a stalled one.

Expected: a waiting fetch reports a start, and a finish over 10 s later; 20 MB take 20 s at its limit.
With CONTROL=1, the router shares its port equally, and no fetch reports a turn.
"""

from contextlib import ExitStack

from client_library import Fetch
from harness import NAME, create_network, report_result, wait_until
from operations import IS_CONTROL

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins,
                              {"egress-limit": "16Mbit/s", "service": "equal" if IS_CONTROL else "ordered"})
network.publish_content(20_000_000, origins)
with ExitStack() as stack:
    fetches = [stack.enter_context(Fetch(NAME, [str(router)], f"output{index}", rate_limit_bps=8e6))
               for index in range(8)]
    turns = []

    def has_waiting_fetch():
        turns[:] = [turn for fetch in fetches if (turn := fetch.get_turn())["is_waiting"]]
        return bool(turns)

    wait_until(has_waiting_fetch, 20)
are_plausible = all(turn["is_ordered"] and 0 < turn["start_delay_s"] < turn["finish_delay_s"] - 10
                    for turn in turns)
report_result(bool(turns) != IS_CONTROL and are_plausible, f"turns of the waiting fetches: {turns}")

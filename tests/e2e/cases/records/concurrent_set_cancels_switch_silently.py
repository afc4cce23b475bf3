"""Detects this fault: a `channel set` cancels a switch that is scheduled while it runs, and neither warns.

Expected: one of the two commands warns, unless the switch is still scheduled afterwards. With CONTROL=1,
the switch is scheduled before the other command starts.
"""

import time

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

RTT_S = 0.3

studio = Studio()
links = studio.add_distant_links(rtt_ms=1000 * RTT_S)
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
silent_delays = []
for round_trip_count in (9, 12):
    channel = get_name(f"channel-{round_trip_count}")
    schedule_arguments = ["channel", "set", channel, get_name("2.0"), "--at-release"]
    schedule = studio.require_command(*schedule_arguments) if IS_CONTROL else None
    hotfix = studio.start_command("channel", "set", channel, get_name("1.9"), origins=links, timeout_s=60)
    time.sleep(round_trip_count * RTT_S)
    schedule = schedule or studio.require_command(*schedule_arguments)
    require_success(hotfix.wait_for_exit())
    is_scheduled = studio.require_command("channel", "history", channel).result["changes"][-1]["scheduled"]
    if not is_scheduled and "cancel" not in hotfix.stderr + schedule.stderr:
        silent_delays.append(round_trip_count)
report_result(not silent_delays, f"delays in round trips at which no command has warned: {silent_delays}")

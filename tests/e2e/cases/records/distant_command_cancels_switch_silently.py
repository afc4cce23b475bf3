"""Detects this fault: a distant build server cancels a scheduled switch without a warning.

Trigger: `channel set --at-release` replaces a switch at a round trip of 1 s. CONTROL=1 has 100 ms.
Expected: the command warns that it cancels the earlier switch.
"""

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio()
channel = get_name("stable")
for label in ("2.0", "2.1"):
    studio.publish_tree(label, {"game": generate_bytes(label)}, "--embargo")
studio.require_command("channel", "set", channel, get_name("2.0"), "--at-release")
command = studio.start_command("channel", "set", channel, get_name("2.1"), "--at-release",
                               origins=studio.add_distant_links(100 if IS_CONTROL else 1000), timeout_s=60)
has_warning = any("cancels the switch" in line for line in command.process.stderr)
command.process.kill()
report_result(has_warning, f"expected a warning, got one: {has_warning}")

"""Detects this fault: a `publish --base` that is refused with exit 7, because its name is a channel with a
scheduled switch, cancels that switch without a warning.

Trigger: a channel has a scheduled switch and no target yet. A build is published under its name by mistake.
Expected: the refused command changes nothing, and the channel resolves after the release.
CONTROL=1 omits --base.
"""

from harness import report_result, require_condition, wait_until
from studio import IS_CONTROL, Studio, generate_bytes, get_name, write_tree

studio = Studio()
channel_name = get_name("stable")
files = {"game": generate_bytes(1, 600_000)}
studio.publish_tree("beta", files)
studio.publish_tree("1.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", channel_name, get_name("1.0"), "--at-release")
base_arguments = [] if IS_CONTROL else ["--base", get_name("beta")]
source = write_tree("source", {**files, "readme": b"text"})
publish = studio.run_command("publish", source, channel_name, *base_arguments)
require_condition(publish.exit_code == 7, f"publish: expected exit 7, got {publish.format_outcome()}")
studio.require_command("release", get_name("1.0"))
has_switched = wait_until(lambda: studio.run_console_command("info", channel_name).exit_code == 0, 5)
fetch = studio.fetch_name(channel_name, "output")
report_result(has_switched and fetch.exit_code == 0,
              f"publish: {publish.format_outcome()}; fetch after the release: {fetch.format_outcome()}")

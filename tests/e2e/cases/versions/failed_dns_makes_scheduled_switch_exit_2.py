"""Detects this fault: `channel set --at-release` exits 2 ("repeat --origin") if the DNS lookup of one of its
two origins fails temporarily.

Expected: exit 3, as for `publish`, because the arguments are valid. With CONTROL=1, the lookup succeeds.
"""

from pathlib import Path

from harness import mount_hosts_file, report_result, run_tool
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
mount_hosts_file("127.0.0.1 first.test\n" + ("127.0.0.1 second.test\n" if IS_CONTROL else ""))
Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
run_tool("mount --no-mtab --bind resolv.conf /etc/resolv.conf")
studio.publish_tree("2.0", {"game": generate_bytes(1)}, "--embargo")
addresses = [f"first.test:{studio.origins[0].port}", f"second.test:{studio.origins[1].port}"]
change = studio.run_command(
    "channel", "set", get_name("stable"), get_name("2.0"), "--at-release", origins=addresses
)
report_result(change.exit_code in (0, 3), f"expected exit 0 or 3, got {change.format_outcome()}")

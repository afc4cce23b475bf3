"""Network namespaces, for tests that need their own interfaces, addresses, routes or MTU."""
import subprocess
from pathlib import Path

import pytest

from .processes import run_command


class Namespace:
    """An anonymous network namespace with only a loopback interface. Skips the test without CAP_SYS_ADMIN."""

    def __init__(self):
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", "ip link set lo up && echo && cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self._holder.stdout.readline():
            self.close()
            pytest.skip("creating a network namespace needs root")
        self.command_prefix = ["nsenter", "--net", "--target", self._holder.pid]

    def close(self):
        self._holder.communicate()

    def run_ip_commands(self, *commands):
        run_command(*self.command_prefix, "ip", "-batch", "-", input="\n".join(commands) + "\n")

    def add_link(self, interface_name, address, peer, peer_address):
        """Joins this namespace and `peer` by a veth pair. The addresses have prefix lengths."""
        self.run_ip_commands(
            f"link add name {interface_name} type veth peer name {interface_name} netns {peer._holder.pid}")
        for namespace, local_address in [(self, address), (peer, peer_address)]:
            namespace.set_sysctl(f"net/ipv6/conf/{interface_name}/accept_dad", 0)
            namespace.run_ip_commands(f"address add {local_address} dev {interface_name}",
                                      f"link set dev {interface_name} up")

    def mount_hosts_file(self, path):
        """Makes `path` the /etc/hosts of the commands that start afterwards."""
        self.command_prefix = [*self.command_prefix, "--mount"]
        run_command(*self.command_prefix, "mount", "--bind", path, "/etc/hosts")

    def set_sysctl(self, path, value):
        run_command(*self.command_prefix, "tee", f"/proc/sys/{path}", input=str(value))

    def read_ip_counters(self):
        """Returns the kernel's counters by name, such as IpFragCreates and Ip6FragCreates."""
        directory = Path(f"/proc/{self._holder.pid}/net")
        names, values = (line.split()[1:] for line in (directory / "snmp").read_text().splitlines()[:2])
        pairs = [(f"Ip{name}", value) for name, value in zip(names, values)]
        pairs += [line.split() for line in (directory / "snmp6").read_text().splitlines()]
        return {name: int(value) for name, value in pairs}

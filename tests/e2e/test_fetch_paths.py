"""rankcast fetch: paths, failover, and recovery from changes of the local network."""
import json
import os

import pytest

from harness import run_command, wait_until

SIZE_BYTES = 6 << 20


def test_budget_and_backup_paths(network):
    network.start_origins()
    router, content = network.start_router(), network.publish_content(SIZE_BYTES)
    metered_relay = network.start_relay(router)
    paths = [f"{metered_relay.address},budget=2MB", f"{router.address},backup"]
    report = network.fetch_content(content, paths)
    assert [path["via"] for path in report["paths"]] == paths
    assert 0 < metered_relay.downstream_bytes <= 2_000_000
    assert report["paths"][1]["bytes_received"] >= SIZE_BYTES - 2_000_000


def test_failover_to_an_alternate_router(network):
    network.start_origins()
    router, content = network.start_router(), network.publish_content(SIZE_BYTES)
    relay = network.start_relay(router, byte_limit=SIZE_BYTES / 2)
    report = network.fetch_content(content, [f"{relay.address},{router.address}"])
    assert [path["router"] for path in report["paths"]] == [router.address]


def test_dead_source_port_is_replaced(network):
    network.start_origins()
    relay = network.start_relay(network.start_router(), byte_limit=SIZE_BYTES / 2)
    fetch = network.start_fetch(network.publish_content(SIZE_BYTES), [relay])
    wait_until(relay.is_blocked, "half of the transfer")
    relay.block_current_clients()
    relay.remove_limit()
    fetch.wait_for_success()


class DualHomedConsole:
    """A console whose two interfaces both have a route to one router. The kernel prefers the first one."""

    def __init__(self, network, address_format, prefix_length):
        self.server, self.console = network.create_namespace(), network.create_namespace()
        self._address_format, self._prefix_length = address_format, prefix_length
        self._router_ip = address_format.format(9, 1)
        self.server.run_ip_commands(f"address add {self._router_ip} dev lo")
        for scope in ("all", "default"):
            self.console.set_sysctl(f"net/ipv4/conf/{scope}/rp_filter", 2)
        self.add_interface(1)
        network.start_origins(namespace=self.server)
        host = f"[{self._router_ip}]" if ":" in self._router_ip else self._router_ip
        router = network.start_router(listen="[::]:0", namespace=self.server)
        self.content = network.publish_content(SIZE_BYTES, namespace=self.server)
        self.router_address = f"{host}:{router.port}"
        # Neither budget suffices alone.
        self.paths = [f"{self.router_address},interface=link{number},budget=5MB" for number in (1, 2)]

    def add_interface(self, number):
        server_ip, console_ip = (self._address_format.format(number, host) for host in (1, 2))
        self.console.add_link(f"link{number}", f"{console_ip}/{self._prefix_length}", self.server,
                              f"{server_ip}/{self._prefix_length}")
        self.console.run_ip_commands(f"route add {self._router_ip} via {server_ip} metric {number}")

    def get_received_bytes(self, number):
        result = run_command(*self.console.command_prefix, "ip", "-j", "-s", "link", "show", f"link{number}")
        return json.loads(result.stdout)[0]["stats64"]["rx"]["bytes"]


@pytest.mark.parametrize("address_format, prefix_length", [("198.18.{}.{}", 24), ("2001:db8:{}::{}", 64)])
def test_paths_use_their_interfaces(network, address_format, prefix_length):
    hosts = DualHomedConsole(network, address_format, prefix_length)
    hosts.add_interface(2)
    report = network.fetch_content(hosts.content, hosts.paths, namespace=hosts.console)
    for number, path in enumerate(report["paths"], start=1):
        assert hosts.get_received_bytes(number) >= path["bytes_received"] > 1_000_000


def test_interface_that_appears_during_the_fetch_is_used(network):
    hosts = DualHomedConsole(network, "198.18.{}.{}", 24)
    fetch = network.start_fetch(hosts.content, hosts.paths, namespace=hosts.console)
    wait_until(lambda: "No such device" in fetch.read_stderr(), "a report of the missing interface")
    hosts.add_interface(2)
    fetch.wait_for_success()
    assert hosts.get_received_bytes(2) > 1_000_000


@pytest.mark.parametrize("path_suffix", ["", ",interface=link1"])
@pytest.mark.parametrize("change", ["address", "interface"])
def test_fetch_survives_a_local_network_change(network, change, path_suffix):
    hosts = DualHomedConsole(network, "198.18.{}.{}", 24)
    fetch = network.start_fetch(hosts.content, [hosts.router_address + path_suffix], "--rate-limit=20Mbit/s",
                                namespace=hosts.console)
    wait_until(lambda: hosts.get_received_bytes(1) > 500_000, "the start of the transfer")
    if change == "address":
        hosts.console.run_ip_commands("address flush dev link1", "address add 198.18.1.3/24 dev link1",
                                      "route add default via 198.18.1.1")
    else:
        hosts.console.run_ip_commands("link delete link1")
        hosts.add_interface(1 if path_suffix else 2)
    fetch.wait_for_success()


@pytest.mark.parametrize("path", ["127.0.0.3:6363,edge.test:6363", "edge.test:6363,127.0.0.3:6363"])
def test_unanswered_dns_lookup_does_not_block_a_numeric_router(network, path):
    namespace, hosts_path = network.create_namespace(), network.make_path("hosts")
    network.start_origins(namespace=namespace)
    content = network.publish_content(SIZE_BYTES, namespace=namespace)
    network.start_router(listen="127.0.0.3:6363", namespace=namespace)
    os.mkfifo(hosts_path)  # It has no writer, so each lookup blocks.
    namespace.mount_hosts_file(hosts_path)
    network.start_fetch(content, [path], namespace=namespace).wait_for_success()


def test_stalled_path_follows_a_changed_dns_answer(network):
    namespace, hosts_path = network.create_namespace(), network.make_path("hosts")
    hosts_path.write_text("127.0.0.2 edge.test\n")
    namespace.mount_hosts_file(hosts_path)
    network.start_origins(namespace=namespace)
    content = network.publish_content(SIZE_BYTES, namespace=namespace)
    router = network.start_router(listen="127.0.0.3:6363", namespace=namespace)
    fetch = network.start_fetch(content, ["edge.test:6363"], namespace=namespace)
    wait_until(lambda: "no response" in fetch.read_stderr(), "a report of the stall")
    hosts_path.write_text("127.0.0.3 edge.test\n")
    assert fetch.wait_for_success()["paths"][0]["router"] == router.address

"""Hosts that differ from a default installation: their CPU, OpenSSL policy, routes and file servers."""
import configparser
import fcntl
import os
import platform
import signal

import pytest

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command
from harness.processes import has_sanitizer

ROUTER_IP = "198.51.100.1"

# link1 drops all packets, and link2 reaches the router.
ROUTE_COMMANDS = {
    "policy table": ["route add default via 198.18.1.1", "route add default via 198.18.2.1 table 1000",
                     "rule add lookup 1000"],
    "source rule": ["route add default via 198.18.1.1", "route add default via 198.18.2.1 table 100",
                    "rule add from 198.18.2.0/24 lookup 100"],
    "short prefix": ["route add default via 198.18.1.1", "route add 128.0.0.0/1 via 198.18.2.1"],
    "multipath": ["route add default nexthop via 198.18.1.1 nexthop via 198.18.2.1"],
}


@pytest.mark.parametrize("setup", ROUTE_COMMANDS)
def test_all_interfaces_include_each_kind_of_default_route(network, setup):
    server, console = network.create_namespace(), network.create_namespace()
    server.run_ip_commands(f"address add {ROUTER_IP} dev lo")
    server.set_sysctl("net/ipv4/conf/all/arp_ignore", 1)  # The router is not on the link.
    for number in (1, 2, 3):
        console.add_link(f"link{number}", f"198.18.{number}.2/24", server, f"198.18.{number}.1/24")
    server.run_ip_commands("link set link1 down")
    console.run_ip_commands(*ROUTE_COMMANDS[setup], "route add 10.0.0.0/8 via 198.18.3.1",
                            "route add 224.0.0.0/4 dev link3", "route add fc00::/7 dev link3")
    network.start_origins(namespace=server)
    router = network.start_router(listen="[::]:0", namespace=server)
    report = network.fetch_content(network.publish_content(100_000, namespace=server),
                                   [f"{ROUTER_IP}:{router.port},interface=all"], namespace=console)
    assert [path["bytes_received"] > 0 for path in report["paths"]] == [False, True]


@pytest.mark.parametrize("policy", [
    "ClientSignatureAlgorithms = RSA-PSS+SHA256\nSignatureAlgorithms = RSA-PSS+SHA256\nGroups = P-521",
    "CipherString = AES256-SHA:@SECLEVEL=5\nCiphersuites = TLS_AES_128_CCM_SHA256\nVerifyMode = Require",
    "Protocol = -ALL,TLSv1\nMaxProtocol = TLSv1.1\nRecordPadding = 16384\nNumTickets = 9",
], ids=["algorithms", "security level", "versions"])
def test_system_tls_policy_affects_neither_nodes_nor_tcp(network, monkeypatch, policy):
    config_path = network.make_path("openssl")
    config_path.write_text(f"openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n{policy}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(config_path))
    network.start_origins()
    network.fetch_content(network.publish_content(100_000), [network.start_tcp_relay(network.start_router())])


def test_publish_waits_for_the_release_of_a_lease(network):
    network.start_origins()
    content = network.create_content(1000)
    with content.path.open("r+") as leased_file:
        previous_handler = signal.signal(signal.SIGIO, lambda *_: leased_file.close())
        network.callback(signal.signal, signal.SIGIO, previous_handler)
        fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        fcntl.fcntl(leased_file, fcntl.F_SETOWN, os.getpid())
        network.start_publish(content).wait_for_exit()
        assert leased_file.closed


@pytest.mark.skipif(platform.machine() != "x86_64" or has_sanitizer(), reason="needs a plain x86-64 build")
def test_packet_tags_need_no_registers_that_the_kernel_has_disabled():
    result = run_command("qemu-x86_64", "-cpu", "Haswell,-xsave", BUILD_DIRECTORY / "tests/bin/daemon_test",
                         "--gtest_filter=FastestGmacTest.*")
    assert "[  PASSED  ] 1 test" in result.stdout


@pytest.mark.parametrize("role", ["router", "origin"])
def test_unit_restarts_its_daemon_without_a_limit(role):
    unit = configparser.ConfigParser()
    unit.read(SOURCE_DIRECTORY / f"packaging/systemd/rankcast-{role}.service")
    assert (unit["Unit"]["StartLimitIntervalSec"], unit["Service"]["Restart"]) == ("0", "always")

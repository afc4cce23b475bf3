"""Clients whose network passes TCP, but little or no UDP."""
import contextlib
import json
import socket
import ssl

import pytest

from harness import BUILD_DIRECTORY, run_command, run_rankcast, wait_until
from harness.ports import find_free_address

BLOCKED_UDP_SCENARIO = """
schema_version = 1
run = {timeout_s = 60}
node_groups = [{name = "origin", role = "origin", count = 2}, {name = "edge", role = "router", count = 1}]
links = [{downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2}]
content = [{name = "patch", size_bytes = 1_000_000}]
[link_classes]
backbone = {downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 10}
access = {downlink_mbps = 20, uplink_mbps = 5, rtt_ms = 20, loss_rate = 0.02, udp = "blocked"}
""" + "".join(f"""
[[client_groups]]
name = "{output}"
content = "patch"
count = 1
output = "{output}"
interfaces = [{{router_group = "edge", link_class = "access"}}]
""" for output in ("file", "hash_sink"))


def write_certificate(path):
    """Writes a key and a new certificate into one file, and returns the certificate."""
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                "-subj", "/CN=localhost", "-keyout", path, "-out", path)
    return run_command("openssl", "x509", "-in", path).stdout


def test_every_client_command_works_without_udp(network):
    network.start_origins()
    content = network.publish_content(8_000_000)
    router = network.start_router("--threads", 3)
    relay = network.start_tcp_relay(router)
    report = network.fetch_content(content, [relay, relay])
    assert "tcp" in {path["transport"] for path in report["paths"]}
    assert router.get_metric("rankcast_tcp_bytes_total", direction="sent") > 8_000_000
    assert content.name in run_rankcast("list", "/", "--via", relay.address).stdout
    description = run_rankcast("info", content.name, "--via", relay.address, "--json").stdout
    assert report["content_id"] in description
    run_rankcast("info", "/test/absent", "--via", relay.address, expected_code=4)
    wait_until(lambda: router.get_metric("rankcast_tcp_connections") == 0, "all connections to close")


def test_fetch_continues_when_udp_becomes_blocked(network):
    network.start_origins()
    content = network.publish_content(8_000_000)
    router = network.start_router()
    address = network.start_tcp_relay(router).address
    relay = network.start_relay(router, address=address, byte_limit=2_000_000)
    network.fetch_content(content, [relay])
    assert router.get_metric("rankcast_tcp_bytes_total", direction="sent") > 6_000_000


def test_fetch_crosses_a_proxy_that_terminates_tls(network, tmp_path):
    network.start_origins()
    content = network.publish_content(3_000_000)
    write_certificate(tmp_path / "proxy.pem")
    proxy = network.start_tcp_relay(network.start_router(), certificate_path=tmp_path / "proxy.pem")
    network.fetch_content(content, [proxy.address.replace("127.0.0.1", "localhost")])
    assert proxy.server_names == {"localhost"}


def test_router_reloads_its_certificate(network, tmp_path):
    path = tmp_path / "router.pem"
    certificate = write_certificate(path)
    router = network.start_router("--tls-certificate", path)
    assert ssl.get_server_certificate(("127.0.0.1", router.port)) == certificate
    certificate = write_certificate(path)
    router.reload_config()
    path.write_text(certificate)
    assert "must also contain the unencrypted private key" in router.reload_config()
    router.get_status()  # The worker has then applied the first reload.
    assert ssl.get_server_certificate(("127.0.0.1", router.port)) == certificate


def test_idle_connections_do_not_exclude_another_address(network):
    network.start_origins()
    content = network.publish_content(1_000_000)
    router = network.start_router("--max-tcp-connections", 8)
    with contextlib.ExitStack() as cleanup:
        for _ in range(40):
            cleanup.enter_context(
                socket.create_connection(("127.0.0.1", router.port), source_address=("127.0.0.2", 0)))
        network.fetch_content(content, [network.start_tcp_relay(router)])
        assert router.get_metric("rankcast_tcp_connections") <= 8
        assert router.get_metric("rankcast_tcp_connections_closed_total", reason="connection_limit") >= 32


def test_admin_endpoint_shares_the_port_with_clients(network):
    origins = network.start_origins()
    content = network.publish_content(1_000_000)
    address = find_free_address()
    router = network.start_daemon(
        "router", "--listen", address, "--admin", address, "--threads", 2, "--peer", origins[0].address,
        "--trust", network.keys.public_key, "--network-key", network.keys.network_key)
    assert router.admin_address == address
    network.fetch_content(content, [network.start_tcp_relay(router)])
    for _ in range(100):
        assert router.get_metric("rankcast_tcp_bytes_total", direction="sent") > 1_000_000
    router.terminate()


def test_router_serves_udp_if_its_tcp_port_is_in_use(network):
    address = find_free_address()
    with socket.create_server(("127.0.0.1", int(address.split(":")[1]))):
        router = network.start_router(listen=address)
    assert "cannot listen on TCP" in router.read_stderr()
    assert router.get_metric("rankcast_tcp_listeners") == 0


@pytest.mark.parametrize("back_end", ["run", "simulate"])
def test_testbed_clients_fetch_with_udp_blocked(network, tmp_path, back_end):
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(BLOCKED_UDP_SCENARIO)
    testbed = network.start_process(BUILD_DIRECTORY / "bin/rankcast-testbed", back_end, scenario_path,
                                    "--report", report_path)
    wait_until(lambda: not testbed.is_running(), "the end of the run")
    report = json.loads(report_path.read_text())
    assert [client["outcome"] for client in report["clients"]] == ["success", "success"]
    assert any("TCP is modelled" in note for note in report["notes"])

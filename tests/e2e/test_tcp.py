"""Clients whose network passes TCP, but little or no UDP."""
import contextlib
import socket
import ssl

from harness import run_command, run_rankcast, wait_until
from harness.ports import find_free_address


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

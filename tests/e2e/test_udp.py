"""UDP as real networks treat it: IPv6, small MTUs, several local addresses, NATs and firewalls."""
import os
import signal
import socket

import pytest
from harness import RANKCAST, run_rankcast, wait_until


def has_ipv6_loopback():
    try:
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
            probe.bind(("::1", 0))
    except OSError:
        return False
    return True


@pytest.fixture
def hosts(network):
    """Returns a server and a client namespace. The server's second addresses are not its default sources."""
    server, client = network.create_namespace(), network.create_namespace()
    server.add_link("veth0", "10.0.0.1/24", client, "10.0.0.100/24")
    server.run_ip_commands("address add 10.0.0.2/24 dev veth0", "address add fd01::1/64 dev veth0",
                           "address add fd01::2/64 dev veth0 preferred_lft 0")
    client.run_ip_commands("address add fd01::100/64 dev veth0")
    network.start_origins(namespace=server)
    return server, client


@pytest.mark.skipif(not has_ipv6_loopback(), reason="the host has no IPv6 loopback address")
def test_ipv6_only_network(network):
    network.start_origins(listen="[::1]:0")
    router = network.start_daemon(
        "router", "--listen", "[::1]:0", "--admin", "[::1]:0", "--threads", 2, "--peer",
        network.origins[0].address, "--trust", network.keys.public_key, "--network-key",
        network.keys.network_key)
    network.fetch_content(network.publish_content(2_000_000), [router, router])
    assert network.origins[0].address in run_rankcast("status", router.admin_address).stdout


def test_dns_names(network):
    names = [f"localhost:{origin.port}" for origin in network.start_origins(listen="localhost:0")]
    router = network.start_router(peers=names)
    network.fetch_content(network.publish_content(1000, origins=names), [f"localhost:{router.port}"])


def test_unresolvable_peer_does_not_stop_a_router(network):
    namespace = network.create_namespace()
    origins = network.start_origins(namespace=namespace)
    router = network.start_router(peers=["missing.invalid:6363", *origins], namespace=namespace)
    network.fetch_content(network.publish_content(1000, namespace=namespace), [router], namespace=namespace)
    assert router.read_stderr().count("cannot resolve missing.invalid") == 1


@pytest.mark.parametrize("listen_host, dialed_host", [
    ("0.0.0.0", "10.0.0.2"), ("[::]", "10.0.0.2"), ("[::]", "[fd01::2]")])
def test_replies_leave_from_the_dialed_address(network, hosts, listen_host, dialed_host):
    server, client = hosts
    content = network.publish_content(2_000_000, namespace=server)
    router = network.start_router(listen=f"{listen_host}:6363", namespace=server)
    capture = network.start_capture(client, "veth0")
    fetch = network.start_fetch(content, [f"{dialed_host}:6363"], "--rate-limit", "1Mbit/s", namespace=client)

    def list_replies():
        rows = capture.read_fields("rankcast.type", "_ws.col.Source", display_filter="udp.srcport == 6363")
        return {(int(packet_type), source) for packet_types, [source] in rows for packet_type in packet_types}

    challenge, reset, control, data = ((number, dialed_host.strip("[]")) for number in [2, 5, 6, 128])
    wait_until(lambda: data in list_replies(), "Data from the dialed address")
    router.kill()
    router.restart()
    wait_until(lambda: reset in list_replies(), "a Reset from the dialed address")
    fetch.kill()
    assert list_replies() == {challenge, reset, control, data}


@pytest.mark.parametrize("host", ["10.0.0.1", "[fd01::1]"])
def test_mtu_1280_needs_no_fragments(network, hosts, host):
    server, client = hosts
    for namespace in hosts:
        # With one segment per GSO message, the link carries the datagrams that a physical link would.
        namespace.run_ip_commands("link set dev veth0 mtu 1280 gso_max_segs 1")
    content = network.publish_content(3_000_000, namespace=server)
    parent = network.start_router(listen="[::]:6363", namespace=server)
    edge = network.start_router(listen="[::]:0", peers=[f"{host}:6363"], namespace=client)
    for path in [f"{host}:6363", f"127.0.0.1:{edge.port}"]:
        network.fetch_content(content, [path], namespace=client)
    for counters in (namespace.read_ip_counters() for namespace in hosts):
        assert counters["IpFragCreates"] == counters["Ip6FragCreates"] == 0
    assert "segmentation offload failed" not in parent.read_stderr()


def test_mtu_that_drops_below_the_datagram_size_during_a_fetch(network, hosts):
    server, client = hosts
    content = network.publish_content(3_000_000, namespace=server)
    router = network.start_router(listen="0.0.0.0:6363", namespace=server)
    fetch = network.start_fetch(content, ["10.0.0.1:6363"], "--rate-limit", "8Mbit/s", namespace=client)
    wait_until(lambda: client.read_ip_counters()["IpInDelivers"] > 20, "the first Data")
    router.send_signal(signal.SIGSTOP)
    for namespace in hosts:
        namespace.run_ip_commands("link set dev veth0 mtu 1000")
    router.send_signal(signal.SIGCONT)
    fetch.wait_for_success()
    network.fetch_content(content, ["10.0.0.1:6363"], namespace=client)
    assert router.read_stderr().count("segmentation offload failed") == 1


def test_small_socket_buffer_counts_drops_and_completes(network):
    network.start_origins()
    content = network.publish_content(4_000_000)
    router = network.start_router("--socket-buffer", "8KiB")
    network.fetch_content(content, [router])
    assert router.get_metric("rankcast_drops_total", reason="receive_buffer_full") > 0


def test_limited_socket_buffer_gives_one_warning(network):
    # Without CAP_NET_ADMIN, net.core.rmem_max limits the buffer.
    command_prefix = ["setpriv", "--bounding-set", "-net_admin"] if os.geteuid() == 0 else []
    router = network.start_process(
        *command_prefix, RANKCAST, "router", "--listen", "127.0.0.1:0", "--threads", 3, "--socket-buffer",
        "512MiB", "--trust", network.keys.public_key, "--network-key", network.keys.network_key)
    wait_until(router.read_stdout, "the router to start")
    assert router.read_stderr().count("sysctl -w net.core.rmem_max=536870912") == 1


def test_data_follows_100_nat_rebindings_on_one_face(network):
    network.start_origins()
    router = network.start_router()
    content = network.publish_content(10_000_000)
    relay = network.start_relay(router, rebind_interval_bytes=100_000)
    network.fetch_content(content, [relay])
    assert relay.rebind_count >= 100
    assert router.get_metric("rankcast_faces", role="client") <= 1


def test_blocked_udp_is_unavailable_and_used_again_once_allowed(network):
    network.start_origins()
    content = network.publish_content(100_000)
    relay = network.start_relay(network.start_router(), byte_limit=0)
    waiting_fetch = network.start_fetch(content, [relay])
    network.start_fetch(content, [relay], "--timeout", 1).wait_for_exit(3)
    relay.remove_limit()
    waiting_fetch.wait_for_success()

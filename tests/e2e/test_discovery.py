"""Referrals between routers, remembered routers, and rankcast drain."""
import contextlib
import socket
import urllib.error

import pytest

from harness import run_rankcast, wait_until
from harness.ports import find_free_address

SIZE_BYTES = 4 << 20


def start_public_router(network, client_prefix, *arguments, **options):
    """Its neighbors see another address than the public one, so they send a challenge."""
    port = find_free_address().rpartition(":")[2]
    router = network.start_router("--public-address", f"127.0.0.2:{port}", "--client-prefix", client_prefix,
                                  *arguments, listen=f"0.0.0.0:{port}", **options)
    router.address = f"127.0.0.2:{port}"
    return router


def wait_for_announcements(router, count):
    wait_until(lambda: router.get_metric("rankcast_announced_routers") == count, f"{count} announcements")


def test_console_is_referred_and_remembers_its_router(network):
    network.start_origins()
    content = network.publish_content(SIZE_BYTES)
    bootstrap = start_public_router(network, "192.0.2.0/24", "--threads", 2)
    near = start_public_router(network, "127.0.0.0/8")
    wait_for_announcements(bootstrap, 2)
    path = f"{bootstrap.address},cache={network.make_path('routers')}"
    assert network.fetch_content(content, [path])["paths"][0]["router"] == near.address
    assert network.fetch_content(content, [f"{path},pinned"])["paths"][0]["router"] == bootstrap.address
    bootstrap.kill()
    assert network.fetch_content(content, [path])["paths"][0]["router"] == near.address
    wait_for_announcements(near, 1)


def test_address_of_a_third_party_is_not_announced(network):
    network.start_origins()
    content = network.publish_content(SIZE_BYTES)
    bootstrap = start_public_router(network, "192.0.2.0/24")
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as third_party:
        third_party.bind(("127.0.0.1", 0))
        router = network.start_router("--public-address", "{}:{}".format(*third_party.getsockname()),
                                      "--client-prefix", "127.0.0.0/8")
        wait_until(lambda: "no neighbor reaches this router" in router.read_stderr(), "a warning")
        network.fetch_content(content, [bootstrap])
        wait_for_announcements(bootstrap, 1)
        sizes_bytes = set()
        with contextlib.suppress(BlockingIOError):
            while True:
                sizes_bytes.add(len(third_party.recv(2048)))
        assert sizes_bytes == {21}


def test_second_address_of_a_third_party_is_not_announced(network):
    network.start_origins()
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as third_party:
        third_party.bind(("::1", 0))
        address = f"[::1]:{third_party.getsockname()[1]}"
        router = start_public_router(network, "::1/128", "--public-address", address)
        wait_for_announcements(router, 1)
        wait_until(lambda: f"does not reach itself at --public-address {address}" in router.read_stderr(),
                   "a warning")


def test_two_public_addresses_of_one_ip_version_are_refused(network):
    result = run_rankcast("router", "--listen", "127.0.0.1:0", "--trust", network.keys.public_key,
                          "--network-key", network.keys.network_key, "--public-address", "127.0.0.1:1",
                          "--public-address", "127.0.0.2:1", expected_code=2)
    assert "one address of each IP version" in result.stderr


def test_drain_moves_a_running_fetch_and_waits_for_a_pinned_one(network):
    network.start_origins()
    content = network.publish_content(16 * SIZE_BYTES)
    router, other = network.start_router("--threads", 2), start_public_router(network, "192.0.2.0/24")
    wait_for_announcements(router, 1)
    drain = ["drain", "--router", router.address, "--network-key", network.keys.network_key]
    fetches = [network.start_fetch(content, [f"{router.address},{field}"], "--rate-limit", "4Mbit/s")
               for field in ("pinned", f"cache={network.make_path('routers')}")]
    wait_until(lambda: router.get_metric("rankcast_slices_sent_total") > 1000 and
               all(list(fetch.output_path.parent.glob("*-part")) for fetch in fetches), "both fetches")
    assert "client faces that remain" in run_rankcast(*drain, "--timeout", 2, expected_code=3).stderr
    fetches[0].popen.terminate()
    run_rankcast(*drain)
    slice_count = other.get_metric("rankcast_slices_sent_total")
    wait_until(lambda: other.get_metric("rankcast_slices_sent_total") > slice_count, "the fetch to continue")
    assert router.get_status()["discovery"]["load"] == "draining"
    with pytest.raises(urllib.error.HTTPError, match="503"):
        router.request_admin("/healthz")
    run_rankcast(*drain, "--cancel")
    assert router.request_admin("/healthz") == "ok\n"
    assert router.get_status()["discovery"]["load"] != "draining"


@pytest.mark.parametrize("option, value, message", [
    ("--client-prefix", "192.0.2.1/24", "did you mean 192.0.2.0/24"),
    ("--client-prefix", "192.0.2.0/33", "from 0 to 32"),
    ("--client-prefix", "2001:db8::", "expected IP/LENGTH"),
    ("--public-address", "0.0.0.0:6363", "expected a unicast address")])
def test_invalid_discovery_option(network, option, value, message):
    result = run_rankcast("router", "--listen", "127.0.0.1:0", "--trust", network.keys.public_key,
                          "--network-key", network.keys.network_key, option, value, expected_code=2)
    assert message in result.stderr

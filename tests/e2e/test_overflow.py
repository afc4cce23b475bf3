"""What consoles and operators see of a full port, and the overflow of its consoles to another region."""
import json
import re
import time

from harness import run_rankcast, wait_until
from test_discovery import start_public_router, wait_for_announcements

CONSOLE_COUNT = 8
FULL_PORT_ARGUMENTS = ("--egress-limit", "16Mbit/s")
REMOTE_BYTES = "rankcast_remote_client_bytes_total"


def start_crowd(network, router, console_count=CONSOLE_COUNT):
    """Each console can take half of the port, and needs 30 s at that rate."""
    content = network.publish_content(30_000_000)
    return content, [
        network.start_fetch(content, [f"{router.address},cache={network.make_path('routers')}"],
                            "--rate-limit", "8Mbit/s") for _ in range(console_count)]


def start_regions(network, *remote_arguments):
    network.start_origins()
    home = start_public_router(network, "127.0.0.0/8", *FULL_PORT_ARGUMENTS)
    remote = start_public_router(network, "192.0.2.0/24", "--threads", 2, *remote_arguments)
    for router in home, remote:
        wait_for_announcements(router, 2)
    return home, remote


def measure_remote_bps(router, duration_s):
    start_time_s, start_bytes = time.monotonic(), router.get_metric(REMOTE_BYTES)
    time.sleep(duration_s)
    return 8 * (router.get_metric(REMOTE_BYTES) - start_bytes) / (time.monotonic() - start_time_s)


def test_waiting_console_and_rollout_show_the_expected_times(network):
    network.start_origins()
    router = network.start_router(*FULL_PORT_ARGUMENTS)
    content, fetches = start_crowd(network, router)
    pattern = r"waiting .*the router is full; expected start in .* s, finish in \d"
    wait_until(lambda: any(re.search(pattern, fetch.read_stderr()) for fetch in fetches), "a waiting console")
    # The first consoles wait before the last ones have declared their sizes.
    wait_until(lambda: router.get_metric("rankcast_backlog_bytes") > 200_000_000, "all declarations")
    rollout = ["rollout", content.name, "--via", router.address, "--network-key", network.keys.network_key]
    report = json.loads(run_rankcast(*rollout, "--json").stdout)
    assert 120_000_000 < report["total"]["backlog_bytes"] < 240_000_000
    assert report["total"]["expected_end_s"] == report["routers"][0]["backlog_s"] > 60
    assert re.search(r"backlog of all names: .* MB; expected end in \d", run_rankcast(*rollout).stdout)
    assert 120_000_000 < router.get_metric("rankcast_backlog_bytes") < 240_000_000
    assert router.get_metric("rankcast_backlog_seconds") > 60
    wait_until(lambda: router.get_metric("rankcast_waiting_consoles") > 0, "the metric of waiting consoles")


def test_consoles_move_to_another_region_within_its_overflow_limit(network):
    home, remote = start_regions(network, "--overflow-limit", "20Mbit/s")
    start_crowd(network, home)
    wait_until(lambda: remote.get_metric(REMOTE_BYTES) > 10_000_000, "the overflow")
    assert home.get_metric("rankcast_offers_sent_total") > 0
    assert measure_remote_bps(remote, 4) < 22e6


def test_idle_remote_consoles_take_no_part_of_the_overflow_limit(network):
    """With one share in 16, the fetch would need 33 s."""
    _, remote = start_regions(network, "--overflow-limit", "8Mbit/s")
    path = f"{remote.address},pinned"
    content, embargoed = network.publish_content(2_000_000), network.create_content(1000)
    network.start_publish(embargoed, "--embargo").wait_for_exit()
    idle_fetches = [network.start_fetch(embargoed, [path], "--wait") for _ in range(15)]
    wait_until(lambda: all("waiting" in fetch.read_stderr() for fetch in idle_fetches), "waiting consoles")
    network.fetch_content(content, [path], "--deadline", 25)


def test_router_with_an_overflow_limit_of_zero_is_not_offered(network):
    home, remote = start_regions(network, "--overflow-limit", "0bit/s")
    start_crowd(network, home)
    wait_until(lambda: home.get_metric("rankcast_slices_sent_total") > 12_000, "the port to be full for 7 s")
    assert home.get_metric("rankcast_offers_sent_total") == 0
    assert remote.get_metric(REMOTE_BYTES) < 500_000


def test_no_console_leaves_a_region_with_room(network):
    home, remote = start_regions(network)
    start_crowd(network, home, console_count=1)
    wait_until(lambda: home.get_metric("rankcast_slices_sent_total") > 4000, "the fetch to run for 5 s")
    assert remote.get_metric(REMOTE_BYTES) == 0

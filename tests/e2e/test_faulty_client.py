"""A greedy or broken client neither exhausts a router's memory nor starves other clients."""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Network, wait_until
from harness.processes import has_sanitizer
from second_client import Client, Session
from second_client.faulty import BEHAVIORS, FaultyClient, report_everything_lost, request_without_reporting

MIB = 1 << 20
CACHE_BYTES = 8 * MIB
# A router that retains everything that the faulty client requests exceeds the memory limit.
REQUESTED_CONTENT_BYTES = 128 * MIB
FIXED_OVERHEAD_BYTES = 24 * MIB
SESSION_OVERHEAD_BYTES = MIB

pytestmark = pytest.mark.xdist_group("faulty_client")


@pytest.fixture(scope="module")
def origin_network(tmp_path_factory):
    with Network(tmp_path_factory.mktemp("origins")) as shared_network:
        shared_network.start_origins()
        yield shared_network


@pytest.fixture(scope="module")
def contents(origin_network):
    return origin_network.publish_content(REQUESTED_CONTENT_BYTES), origin_network.publish_content(10_000_000)


@contextlib.contextmanager
def run_faulty_client(network, router, content, source_host, behavior, session_count, warm_up_round_count):
    with contextlib.closing(Session(router.address)) as session:
        session.perform_handshake()
        manifest = Client(session).resolve_name(content.name, network.keys.public_key.read_bytes())
    faulty_client = FaultyClient(router.address, source_host, manifest, behavior, session_count)
    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        future = pool.submit(faulty_client.run_until_stopped)
        stack.callback(faulty_client.stop_event.set)
        wait_until(lambda: faulty_client.round_count >= warm_up_round_count or future.done(), "the warm-up")
        yield faulty_client
    future.result()


@pytest.mark.parametrize("session_count, source_host, thread_count",
                         [(1, "127.0.0.1", 1), (64, "127.0.0.2", 2)],
                         ids=["one_session_on_the_same_address", "many_sessions_on_another_address"])
@pytest.mark.parametrize("behavior", BEHAVIORS)
def test_faulty_client_is_isolated(network, origin_network, contents, behavior, session_count, source_host,
                                   thread_count):
    requested_content, other_content = contents
    network.keys, network.origins = origin_network.keys, origin_network.origins
    router = network.start_router("--cache-size", CACHE_BYTES, "--threads", thread_count)
    initial_bytes = router.read_peak_memory_bytes()

    # A round sends up to 40 Interests per session, and a session can have 1,024 open.
    warm_up_round_count = 256 if session_count == 1 else 64
    with run_faulty_client(network, router, requested_content, source_host, behavior, session_count,
                           warm_up_round_count) as faulty_client:
        # A sanitizer slows the saturated router by an unknown factor. The timeout still detects starvation.
        deadline = [] if has_sanitizer() else ["--deadline", 40]
        report = network.fetch_content(other_content, [router], "--timeout", 20, *deadline)

    growth_bytes = router.read_peak_memory_bytes() - initial_bytes
    print(f"{behavior.__name__}, {session_count} sessions: fetch {report['elapsed_s']:.2f} s, "
          f"memory growth {growth_bytes / MIB:.1f} MiB, {faulty_client.handshake_count} handshakes, "
          f"{router.get_metric('rankcast_slices_sent_total'):.0f} slices")
    if not has_sanitizer():
        assert growth_bytes < CACHE_BYTES + FIXED_OVERHEAD_BYTES + session_count * SESSION_OVERHEAD_BYTES


def test_client_that_reports_nothing_gets_only_the_initial_window(network, origin_network, contents):
    network.keys, network.origins = origin_network.keys, origin_network.origins
    router = network.start_router()
    with run_faulty_client(network, router, contents[1], "127.0.0.1", request_without_reporting, 1,
                           256) as client:
        wait_until(lambda: router.get_metric("rankcast_slices_sent_total") >= 1024, "the initial window")
    assert router.get_metric("rankcast_slices_sent_total") <= 1024 * client.handshake_count


def test_client_that_reports_only_loss_gets_the_minimum_rate(network, origin_network, contents):
    network.keys, network.origins = origin_network.keys, origin_network.origins
    router = network.start_router()
    with run_faulty_client(network, router, contents[1], "127.0.0.1", report_everything_lost, 1, 1):
        wait_until(lambda: router.get_metric("rankcast_delivery_limit_activations_total"), "the limit")
        start_time_s = time.monotonic()
        end_count = router.get_metric("rankcast_slices_sent_total") + 22
        wait_until(lambda: router.get_metric("rankcast_slices_sent_total") >= end_count, "22 more slices")
        assert time.monotonic() - start_time_s >= 1


def test_egress_limit_covers_all_workers(network, origin_network, contents):
    network.keys, network.origins = origin_network.keys, origin_network.origins
    router = network.start_router("--threads", 4, "--egress-limit", "160Mbit/s")
    start_time_s = time.monotonic()
    for fetch in [network.start_fetch(contents[1], [router, router]) for _ in range(4)]:
        fetch.wait_for_success()
    assert 4 * 10_000_000 * 8 / (time.monotonic() - start_time_s) < 160e6

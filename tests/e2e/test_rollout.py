"""`rollout` and `prefetch --all`."""
import json
import re
import signal

import pytest

from harness import RANKCAST, Content, Keys, run_rankcast, wait_until


@pytest.fixture
def routers(network):
    return network.start_named_routers()


def run_survey(network, command, name, *arguments, **options):
    return json.loads(run_rankcast(command, name, "--via", network.origins[0].address, "--json", *arguments,
                                   "--network-key", network.keys.network_key, **options).stdout)


def wait_for_complete_rollout(network, name, is_expected=lambda report: True, **options):
    """A survey omits a node that the host delays for 0.8 s."""
    def find_report():
        report = run_survey(network, "rollout", name, **options)
        return len(report["routers"]) == 3 and not report["unanswered"] and is_expected(report) and report

    return wait_until(find_report, "a survey that all nodes answer")


def test_rollout_counts_each_fetch_once_and_names_the_slowest_router(network, routers):
    content = network.publish_content(4_000_000)
    fetch = network.fetch_content(content, [routers["edge-1"], routers["edge-2"]])
    assert fetch["size_bytes"] == 4_000_000
    for name, rate in [("edge-1", "2Mbit/s"), ("edge-2", "200kbit/s")]:
        network.start_fetch(content, [routers[name]], "--rate-limit", rate)
    rollout = wait_for_complete_rollout(network, content.name,
                                        lambda report: report["total"]["active_fetches"] == 2)
    assert (rollout["total"]["completed_fetches"], rollout["total"]["router_count"]) == (1, 3)
    assert [row["router"] for row in rollout["slowest_routers"]] == ["edge-2", "edge-1"]
    assert all(row["address"] == routers[row["router"]].address for row in rollout["routers"])
    assert sum(routers[name].get_metric("rankcast_name_completed_fetches_total") for name in routers) == 1


def test_rollout_and_metrics_count_bytes_and_failures(network, routers):
    router = routers["edge-1"]
    content = network.publish_content(4_000_000)
    network.fetch_content(content, [router])
    wait_until(lambda: router.get_metric("rankcast_console_downloaded_bytes_total", source="routers") >= 4e6,
               "the last report")
    assert router.get_metric("rankcast_name_downloaded_bytes_total", name=content.name) < 4.2e6

    network.start_fetch(Content("/test/absent", None), [router]).wait_for_exit(4)
    network.start_fetch(content, [router], command_prefix=["prlimit", "--fsize=100000"]).wait_for_exit(6)
    wait_until(lambda: router.get_metric("rankcast_console_failed_fetches_total") == 2, "both failures")
    assert router.get_metric("rankcast_console_failed_fetches_total", cause="not_found") == 1
    assert router.get_metric("rankcast_name_failed_fetches_total", name=content.name) == 1
    total = wait_for_complete_rollout(network, content.name)["total"]
    assert total["router_bytes"] == router.get_metric("rankcast_name_downloaded_bytes_total")
    assert (total["mirror_bytes"], sum(total["failed_fetches"].values())) == (0, 1)


def test_prefetch_warms_all_routers_and_names_a_missing_one(network, routers):
    content = network.publish_content(1_000_000)
    assert wait_for_complete_rollout(network, content.name)["total"]["cached_share"] == 0
    assert run_survey(network, "prefetch", content.name, "--all")["warm_router_count"] == 3
    assert wait_for_complete_rollout(network, content.name)["total"]["cached_share"] == 1

    routers["edge-1"].terminate()
    report = run_survey(network, "prefetch", content.name, "--all", expected_code=3)
    assert report["failures"] == [{"router": "edge-1", "error": "edge-1 does not answer"}]
    inventory_path = network.make_path("inventory")
    inventory_path.write_text(f"\ufeffParent \r\n\r\n{routers['edge-2'].address} # A comment\r\n")
    small_router = network.start_router("--cache-size", "1MiB", peers=[routers["parent"]])
    large_name = network.publish_content(3_000_000).name
    wait_until(small_router.is_ready, "the router to be ready")
    assert len(run_survey(network, "prefetch", large_name, "--all", expected_code=1)["failures"]) == 2
    report = run_survey(network, "prefetch", large_name, "--all", "--inventory", inventory_path)
    assert report["warm_router_count"] == 2
    inventory_path.write_text("edge-2\nedge-3")
    report = run_survey(network, "rollout", content.name, "--inventory", inventory_path)
    assert [row["node"] for row in report["unanswered"]] == ["edge-3"]


def test_watch_repeats_and_shows_a_paused_router(network, routers):
    name = network.publish_content(1000).name
    watch = network.start_process(RANKCAST, "rollout", name, "--via", routers["edge-1"].address,
                                  "--watch", 0.5, "--network-key", network.keys.network_key)
    wait_until(lambda: "0 of 3 routers are warm" in watch.read_stdout(), "a complete result")
    routers["edge-2"].send_signal(signal.SIGSTOP)
    wait_until(lambda: re.search(r"NO ANSWER.*\nedge-2 +router", watch.read_stdout()), "the paused router")


def test_rollout_errors(network, routers):
    wait_for_complete_rollout(network, "/missing", expected_code=4)
    arguments = ["rollout", "/missing", "--via", routers["parent"].address, "--network-key"]
    run_rankcast(*arguments, Keys(network.make_path("keys")).network_key, expected_code=5)
    routers["parent"].terminate()
    result = run_rankcast(*arguments, network.keys.network_key, "--timeout", 0.2, expected_code=3)
    assert "no response" in result.stderr

"""rankcast-testbed run, merge and link. Under load a run can be invalid, but its criteria must hold."""
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import (RANKCAST, TIMEOUT_S, Daemon, Process, is_process_running, run_command, run_rankcast,
                     wait_until)
from harness.processes import has_sanitizer

TESTBED = RANKCAST.with_name("rankcast-testbed")
INVALID_RUN = 3
OUTPUTS = ["hash_sink", "file"]
# A run must preempt concurrent tests: congestion control takes the delay of a stalled emulator for a queue.
PRIORITY_COMMAND = ["nice", "-n", "-10"] if os.geteuid() == 0 else []

# A fetch of 2 MB takes at least 2 s, so each fault before that time interrupts it.
BASE_SCENARIO = """
schema_version = 1
name = "test"
seed = 1
node_groups = [{name = "origin", role = "origin", count = 2},
               {name = "edge", role = "router", count = 1, cache_mib = 64},
               {name = "spare", role = "router", count = 1, cache_mib = 64}]
links = [{downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2},
         {downstream = "spare", upstream = "origin", link_class = "backbone", degree = 2}]
criteria = [{metric = "corrupt_output_count", max = 0}, {metric = "partial_output_count", max = 0},
            {metric = "unexpected_result_count", max = 0}, {metric = "unscheduled_exit_count", max = 0},
            {metric = "unexpected_publish_result_count", max = 0}]
[link_classes]
backbone = {downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 4}
access = {downlink_mbps = 4, uplink_mbps = 4, rtt_ms = 10, loss_rate = 0.03, nat = true}
egress = {downlink_mbps = 4, uplink_mbps = 4, rtt_ms = 0}
home = {downlink_mbps = 4, uplink_mbps = 4, rtt_ms = 4, queue = "codel", ecn = true, nat = true}
[run]
cores = 2
"""


def make_scenario(*tables, run="timeout_s = 90", content=""):
    content_table = f'[[content]]\nname = "patch"\nsize_bytes = 2_000_000\nseed = 1\n{content}'
    return "\n".join([BASE_SCENARIO + run, content_table, *tables])


def make_clients(output, name="console", expected_result="success", count=1, content="patch"):
    return f"""
[[client_groups]]
name = "{name}"
count = {count}
content = "{content}"
output = "{output}"
expected_result = "{expected_result}"
arrival = {{process = "uniform", start_s = 0, end_s = 0}}
interfaces = [{{link_class = "access", router_group = "edge"}},
              {{link_class = "access", router_group = "spare"}}]"""


def make_fault(action, group, **keys):
    keys.update(action=action, group=group)
    return "[[faults]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def add_shared_links(scenario):
    """All clients together get 4 Mbit/s from each router."""
    scenario = scenario.replace("cache_mib = 64", 'cache_mib = 64, egress_link_class = "egress"')
    return scenario.replace('router_group = "spare"',
                            'router_group = "spare", shared_link_class = "home", clients_per_shared_link = 2')


class Run(Process):
    def __init__(self, directory, scenario, *options):
        directory.mkdir()
        self.directory = directory
        self.report_path = directory / "report.json"
        (directory / "scenario.toml").write_text(scenario)
        super().__init__([*PRIORITY_COMMAND, "env", f"TMPDIR={directory}", TESTBED, "run",
                          directory / "scenario.toml", "--report", self.report_path, *options],
                         directory / "run")

    def read_report(self, expected_code=0):
        exit_code = self.popen.wait(TIMEOUT_S)
        assert exit_code in (expected_code, INVALID_RUN), self.read_stdout() + self.read_stderr()
        report = json.loads(self.report_path.read_text())
        has_passed = all(entry["passed"] for entry in report["criteria"])
        assert has_passed == (expected_code == 0), self.read_stdout()
        return report

    def wait_for_children(self, count):
        path = Path(f"/proc/{self.popen.pid}/task/{self.popen.pid}/children")
        wait_until(lambda: len(path.read_text().split()) == count, f"{count} child processes")
        return [int(process_id) for process_id in path.read_text().split()]


@pytest.fixture
def start_run(tmp_path):
    runs = []

    def add_run(scenario, *options):
        runs.append(Run(tmp_path / f"run-{len(runs)}", scenario, *options))
        return runs[-1]

    yield add_run
    for run in runs:
        run.kill()


def test_run_measures_fetches_at_the_links(start_run, tmp_path):
    scenario = make_scenario(*(make_clients(output, name=output) for output in OUTPUTS))
    run = start_run(scenario, "--html", tmp_path / "report.html")
    report = run.read_report()
    assert len(report["clients"]) == 2
    for client in report["clients"]:
        assert client["ideal_time_s"] == pytest.approx(2 / 0.97)
        assert client["completion_time_s"] > 2
    metrics = report["metrics"]
    assert metrics["receive_amplification"]["min"] > 1.03
    assert metrics["origin_amplification"]["min"] > 1.03
    assert metrics["client_peak_rss_mib"]["sample_count"] == 1
    assert metrics["goodput_gbps_per_router_core"]["min"] > 0
    assert sum(report["series"]["verified_bytes"]) == 4_000_000
    html = (tmp_path / "report.html").read_text()
    assert html.count("<svg") == 7 and not re.search("<script|src=|href=", html)
    assert not list(run.directory.glob("rankcast-testbed-*"))


@pytest.mark.parametrize("action, groups", [
    ("crash", ["edge", "spare"]), ("pause", ["edge", "spare"]), ("partition", ["edge", "spare"]),
    ("power_loss", OUTPUTS), ("pause", OUTPUTS)])
def test_outage_only_delays_fetches(start_run, action, groups):
    clients = [make_clients(output, name=output) for output in OUTPUTS]
    faults = [make_fault(action, group, at_s=0.7, duration_s=2) for group in groups]
    report = start_run(make_scenario(*clients, *faults)).read_report()
    for client in report["clients"]:
        assert client["completion_time_s"] > 2.7
        assert [len(interface["recoveries"]) for interface in client["interfaces"]] == [1, 1]


def test_link_faults_affect_one_interface(start_run):
    report = start_run(make_scenario(
        make_clients("hash_sink", count=2),
        make_fault("link_down", "console", at_s=0, indices=[0], interface_index=0, direction="uplink"),
        make_fault("set_mtu", "console", at_s=0, indices=[1], interface_index=0, mtu_bytes=500),
        make_fault("nat_rebind", "console", at_s=1, interface_index=1))).read_report()
    for client in report["clients"]:
        assert client["interfaces"][1]["bytes_received"] > 4 * client["interfaces"][0]["bytes_received"]


def test_shared_links_limit_the_clients_of_warm_routers(start_run):
    report = start_run(add_shared_links(make_scenario(
        make_clients("hash_sink", count=2),
        *(make_fault("set_rate", group, at_s=0, duration_s=2, egress=True, rate_multiplier=0.5)
          for group in ("edge", "spare")),
        content='warm_groups = ["edge", "spare"]'))).read_report()
    assert [client["fair_time_s"] for client in report["clients"]] == pytest.approx([1 + 4 / 0.97] * 2)
    metrics = report["metrics"]
    assert metrics["fair_stretch"]["max"] > 1
    assert metrics["send_amplification"]["max"] > 1.06
    assert metrics["congestion_drop_ratio"]["sample_count"] == 3
    assert metrics["origin_amplification"]["max"] < 0.2
    assert [link["kind"] for link in report["shared_links"]] == ["egress", "egress", "shared"]


@pytest.mark.parametrize("output", OUTPUTS)
def test_alternate_router_and_budget_reach_the_client(start_run, output):
    scenario = make_scenario(make_clients(output), make_fault("crash", "edge", at_s=0, indices=[0]))
    scenario = scenario.replace('"edge", role = "router", count = 1', '"edge", role = "router", count = 2')
    scenario = scenario.replace('group = "edge"}', 'group = "edge", zipf_exponent = 100, router_count = 2}')
    scenario = scenario.replace('group = "spare"}', 'group = "spare", backup = true, budget_bytes = 300_000}')
    report = start_run(scenario).read_report()
    assert report["clients"][0]["interfaces"][1]["bytes_received"] <= 300_000
    assert report["nodes"][3]["bytes_sent"] > 1_700_000


def test_corrupting_router_is_detected(start_run):
    fault = make_fault("corrupt_payload", "edge", at_s=0, probability=1.0)
    report = start_run(make_scenario(make_clients("file"), fault)).read_report()
    assert report["clients"][0]["interfaces"][1]["bytes_received"] > 2_000_000


def test_published_content_survives_power_loss_at_the_acknowledgement(start_run):
    report = start_run(make_scenario(
        make_clients("hash_sink").replace("start_s = 0, end_s = 0", "start_s = 6, end_s = 6"),
        make_fault("power_loss", "origin", after_publish="patch", indices=[0]),
        make_fault("power_loss", "origin", after_publish="patch", indices=[1], duration_s=0.2),
        content='publish_at_s = 0\npublish_timeout_s = 60\nexpected_publish_result = "success"',
    )).read_report()
    assert [event["action"] for event in report["fault_events"]] == ["power_loss"] * 3
    assert report["notes"][0].startswith("power_loss")


@pytest.mark.parametrize("output", OUTPUTS)
def test_failed_fetches_have_distinct_results(start_run, output):
    report = start_run(make_scenario(
        '[[content]]\nname = "forged"\nsize_bytes = 1\nseed = 2\n'
        'signing_key = "untrusted"\norigin_indices = [0]',
        make_clients(output, "cancelled", "cancelled"),
        make_clients(output, "damaged", "unavailable"),
        make_clients(output, "deceived", "error", content="forged"),
        make_fault("corrupt_storage", "origin", at_s=0, content="patch", byte_count=200),
        make_fault("cancel", "cancelled", at_s=0.5),
        run="timeout_s = 90\nunavailable_timeout_s = 5")).read_report()
    assert [client["outcome"] for client in report["clients"]] == ["cancelled", "unavailable", "error"]


def test_content_on_two_of_four_origins_is_published_during_the_setup(start_run):
    scenario = make_scenario(make_clients("hash_sink"), content="origin_indices = [0, 3]")
    for old, new in [('"origin", count = 2', '"origin", count = 4'), ("degree = 2", "degree = 4")]:
        scenario = scenario.replace(old, new)
    origins = start_run(scenario).read_report()["nodes"][:4]
    assert [origin["bytes_sent"] > 100_000 for origin in origins] == [True, False, False, True]


def test_unfinished_fetch_fails_the_run(start_run):
    report = start_run(make_scenario(make_clients("file"), run="timeout_s = 1")).read_report(expected_code=1)
    assert report["metrics"]["stretch"]["max"] == "inf"


def test_unscheduled_exit_is_reported(start_run):
    run = start_run(make_scenario(make_clients("file")))
    os.kill(run.wait_for_children(5)[0], signal.SIGKILL)
    assert "origin-0 was killed by signal 9" in run.read_report(expected_code=1)["unscheduled_exits"][0]


def test_stalled_emulator_invalidates_the_run(start_run):
    run = start_run(make_scenario(make_clients("file")))
    while run.is_running():
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            run.send_signal(signal_number)
            time.sleep(0.05)
    run.wait_for_exit(INVALID_RUN)
    assert "p99 lag" in run.read_report()["invalid_reasons"][-1]


@pytest.mark.parametrize("signal_number, expected_code",
                         [(signal.SIGINT, 130), (signal.SIGKILL, -signal.SIGKILL)])
def test_no_process_outlives_the_harness(start_run, signal_number, expected_code):
    faults = [make_fault("pause", group, at_s=0) for group in ("edge", "spare")]
    run = start_run(make_scenario(make_clients("file"), *faults))
    process_ids = run.wait_for_children(5)
    run.send_signal(signal_number)
    run.wait_for_exit(expected_code)
    wait_until(lambda: not any(map(is_process_running, process_ids)), "all child processes to end")


def test_sigterm_ends_the_run_with_a_report(start_run):
    faults = [make_fault("pause", group, at_s=0) for group in ("edge", "spare")]
    run = start_run(make_scenario(make_clients("file"), *faults, run="unavailable_timeout_s = 600"))
    run.wait_for_children(5)
    run.send_signal(signal.SIGTERM)
    report = run.read_report(expected_code=1)
    assert [client["outcome"] for client in report["clients"]] == ["unfinished"]
    assert any("SIGTERM" in note for note in report["notes"])


def test_reserved_caches_are_resident_without_a_fetch(start_run):
    unused_content = '[[content]]\nname = "unused"\nsize_bytes = 60_000_000\n'
    run = start_run(make_scenario(make_clients("hash_sink"), unused_content), "--reserve-caches")
    assert run.read_report()["metrics"]["router_peak_rss_mib"]["min"] > 60


def test_key_without_effect_gives_a_warning(start_run):
    fault = make_fault("cancel", "console", at_s=0, probability=0.5)
    run = start_run(make_scenario(make_clients("hash_sink", expected_result="cancelled"), fault))
    run.read_report()
    assert "probability" in run.read_stderr()


def test_invalid_scenario_names_the_key(start_run):
    run = start_run(make_scenario(make_clients("file"), run="timeout = 1"))
    run.wait_for_exit(2)
    assert "timeout" in run.read_stderr()


def run_shards(start_run, directory, scenario):
    """Runs three shards, and returns the paths of their reports."""
    run_rankcast("keygen", directory / "keys")
    # Loopback addresses that contain the process ID make the tunnels safe in concurrent test runs. The nodes
    # of all runs have the same addresses, and the port of shard 0.
    prefix = f"127.{2 + os.getpid() // 256 % 14}.{os.getpid() % 256}"
    port = 10_000 + os.getpid() % 5000 * 2
    (directory / "hosts").write_text("".join(f"{prefix}.{index}:{port}\n" for index in (1, 2, 3)))
    options = ["--hosts", directory / "hosts", "--keys", directory / "keys", "--threads", 2,
               "--start-time", int(time.time()) + 20]
    shards = [start_run(scenario, *options, "--shard-index", index) for index in range(3)]
    for shard in shards:
        shard.wait_for_exit()
    return [shard.report_path for shard in shards]


def merge_reports(directory, paths):
    merge = subprocess.run([TESTBED, "merge", *paths, "--report", directory / "merged.json"],
                           timeout=TIMEOUT_S)
    assert merge.returncode in (0, INVALID_RUN)
    return json.loads((directory / "merged.json").read_text())


def test_bootstrap_router_of_another_shard_refers_clients_to_their_region(start_run, tmp_path):
    scenario = make_scenario(make_clients("hash_sink"), run="timeout_s = 15")
    scenario = re.sub(r'router_group = "\w+"',
                      'router_group = "edge", discovery = true, bootstrap_group = "spare"', scenario)
    # The only neighbor that can validate the public address of the edge router is on another shard.
    scenario = scenario.replace('role = "origin", count = 2', 'role = "origin", count = 1')
    paths = run_shards(start_run, tmp_path, scenario.replace("degree = 2", "degree = 1"))
    for path in paths:
        assert sum(node["cpu_s"] is not None for node in json.loads(path.read_text())["record"]["nodes"]) == 1
    report = merge_reports(tmp_path, paths)
    assert all(entry["passed"] for entry in report["criteria"])
    assert report["nodes"][2]["counters"]["rankcast_redirects_sent_total"] > 0
    assert report["metrics"]["remote_byte_ratio"]["max"] < 0.5


def test_clients_of_a_lost_region_reach_the_routers_of_another_shard(start_run, tmp_path):
    scenario = (Path(__file__).parents[2] / "scenarios/lost-region.toml").read_text()
    if has_sanitizer():  # It slows the nodes by an unknown factor.
        scenario = re.sub(r'.*"completion_time_s".*\n', "", scenario)
        scenario = scenario.replace("timeout_s = 60", "timeout_s = 240")
    report = merge_reports(tmp_path, run_shards(start_run, tmp_path, scenario))
    assert all(entry["passed"] for entry in report["criteria"])
    assert report["metrics"]["remote_byte_ratio"]["max"] > 0.3
    # The bootstrap router is the last node. It sends less than half of what the lost region's clients need.
    assert report["nodes"][-1]["bytes_sent"] < 2 * 8_000_000
    # What routers send to the clients of other shards counts too.
    assert 1.04 < report["metrics"]["send_amplification"]["max"] < 1.3
    # No packet crosses twice.
    assert sum(emulator["tunnel_bytes"] for emulator in report["emulators"]) < 1.3 * (8 + 5) * 8_000_000


@pytest.mark.parametrize("variant", ["plain", "timed_publish", "shared_links"])
def test_shards_merge_into_one_report(start_run, tmp_path, variant):
    has_timed_publish = variant == "timed_publish"
    scenario = make_scenario(*(make_clients(output, name=output) for output in OUTPUTS),
                             make_fault("crash", "edge", at_s=0.5), run="timeout_s = 15")
    if has_timed_publish:
        scenario += '[[content]]\nname = "update"\nsize_bytes = 100_000\npublish_at_s = 1\n'
    if variant == "shared_links":
        scenario = add_shared_links(scenario).replace("timeout_s = 15", "timeout_s = 25")
    paths = run_shards(start_run, tmp_path, scenario)

    assert "shard 1 of 3 is missing" in run_command(TESTBED, "merge", *paths[::2], expected_code=2).stderr
    assert "given twice" in run_command(TESTBED, "merge", *paths, paths[0], expected_code=2).stderr
    unfinished_count = 0
    for missing_path in paths:
        other_paths = [path for path in paths if path != missing_path]
        command = [TESTBED, "merge", *other_paths, "--allow-missing", "--report", tmp_path / "partial.json"]
        merge = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S)
        assert "The reports of 1 of 3 shards are missing" in merge.stdout
        clients = json.loads((tmp_path / "partial.json").read_text())["clients"]
        unfinished_count += sum(client["outcome"] == "unfinished" for client in clients)
    assert unfinished_count == 2
    report = merge_reports(tmp_path, paths)
    assert [client["outcome"] for client in report["clients"]] == ["success"] * 2
    assert all(entry["passed"] for entry in report["criteria"])
    assert [publish["outcome"] for publish in report["publishes"]] == ["success"] * has_timed_publish
    # The shards end with the last fetch, and not at timeout_s.
    assert all(len(emulator["cpu_times"]) < report["end_s"] + 8 for emulator in report["emulators"])
    assert sum(emulator["tunnel_bytes"] for emulator in report["emulators"]) > 2_000_000
    for client in report["clients"]:
        assert client["first_byte_s"] < client["half_s"] < client["last_byte_s"] <= client["end_s"]
    spare_router = report["nodes"][3]
    assert spare_router["bytes_sent"] > 2_000_000 and spare_router["cpu_s"] > 0
    if variant == "shared_links":
        # The clients run with the crashed router, so their packets cross shards to the other egress link.
        assert sum(report["shared_links"][1]["transmitted_bytes"]) > 3_700_000
        assert report["metrics"]["completion_time_s"]["max"] > 7.5


@contextmanager
def connect_through_link(directory, *options):
    with socket.socket(type=socket.SOCK_DGRAM) as server, socket.socket(type=socket.SOCK_DGRAM) as client:
        server.bind(("127.0.0.1", 0))
        server.settimeout(TIMEOUT_S)
        client.settimeout(TIMEOUT_S)
        link = Daemon([TESTBED, "link", "--to", f"127.0.0.1:{server.getsockname()[1]}", *options],
                      directory / "link")
        try:
            link.wait_until_ready()
            client.connect(("127.0.0.1", link.port))
            yield client, server
            link.terminate()
        finally:
            link.kill()


def test_link_delays_datagrams_and_applies_its_mtu(tmp_path):
    with connect_through_link(tmp_path, "--rtt-ms", 200, "--mtu-bytes", 128) as (client, server):
        start_time = time.monotonic()
        client.send(bytes(101))
        client.send(bytes(100))
        request, address = server.recvfrom(1000)
        server.sendto(b"reply", address)
        assert (len(request), client.recv(1000)) == (100, b"reply")
        assert time.monotonic() - start_time >= 0.199


def test_link_marks_ecn_capable_datagrams(tmp_path):
    ect0, congestion_experienced = 2, 3
    options = ["--uplink-mbps", 0.1, "--buffer-ms", 5000, "--queue", "codel", "--ecn"]
    with connect_through_link(tmp_path, *options) as (client, server):
        client.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, ect0)
        server.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        for _ in range(15):
            client.send(bytes(1000))
        codepoints = [server.recvmsg(1000, 64)[1][0][2][0] for _ in range(15)]
        assert codepoints[0] == ect0 and congestion_experienced in codepoints


def test_discovery_keeps_clients_in_their_region(start_run):
    scenario = make_scenario(*(make_clients(output, name=output, count=3) for output in OUTPUTS))
    scenario = scenario.replace('"edge", role = "router", count = 1',
                                '"edge", role = "router", count = 4, region_count = 4')
    scenario = scenario.replace('router_group = "edge"', 'router_group = "edge", discovery = true')
    assert 0 < start_run(scenario).read_report()["metrics"]["remote_byte_ratio"]["max"] < 0.5


@pytest.mark.parametrize("content", ["", "origin_indices = [0]"], ids=["published", "imported"])
def test_run_installs_a_tree(start_run, content):
    clients = [make_clients(output, name=output) for output in OUTPUTS]
    report = start_run(make_scenario(*clients, content=f'format = "tree"\n{content}')).read_report()
    assert [client["outcome"] for client in report["clients"]] == ["success", "success"]
    assert report["metrics"]["receive_amplification"]["min"] > 1.04


def test_run_has_tcp_flows_and_offset_clocks(start_run, tmp_path):
    scenario = add_shared_links(make_scenario(
        make_clients("hash_sink"), make_fault("step_clock", "edge", at_s=1, step_ms=-3000)))
    scenario = scenario.replace("rtt_ms = 0", 'rtt_ms = 0, queue = "fq_codel", tcp_flow_count = 1')
    scenario = scenario.replace('role = "router"', 'role = "router", clock_offset_ms = 315_576_000_000')
    report = start_run(scenario, "--work-directory", tmp_path / "work").read_report()
    assert report["clients"][0]["fair_time_s"] > 4
    assert all(sum(link["tcp_flow_bytes"]) > 300_000 for link in report["shared_links"][:2])
    assert str(time.gmtime().tm_year + 10) in (tmp_path / "work/logs/edge-0.log").read_text()


def test_run_has_router_limits_added_loss_and_an_egress_link_between_nodes(start_run):
    fault = make_fault("add_loss", "console", at_s=0, probability=0.1)
    scenario = make_scenario(make_clients("hash_sink"), fault)
    scenario = scenario.replace("cache_mib = 64",
                                "cache_mib = 64, egress_limit_mbps = 2, disk_cache_mib = 16")
    scenario = scenario.replace('role = "origin"', 'role = "origin", egress_link_class = "backbone"')
    scenario = scenario.replace("degree = 2", "degree = 2, egress = true")
    report = start_run(scenario).read_report()
    assert report["metrics"]["completion_time_s"]["min"] > 4
    assert report["metrics"]["send_amplification"]["min"] > 1.15
    assert sum(sum(link["transmitted_bytes"]) for link in report["shared_links"]) > 2_000_000


def test_run_has_a_disk_tier(start_run, tmp_path):
    # A console with two routers does not make either fetch every generation.
    scenario = make_scenario(make_clients("hash_sink")).replace('group = "spare"', 'group = "edge"')
    scenario = scenario.replace("cache_mib = 64", "cache_mib = 64, disk_cache_mib = 16")
    start_run(scenario, "--work-directory", tmp_path / "work").read_report()
    assert any(path.stat().st_size > 2_000_000 for path in (tmp_path / "work").glob("**/edge-0/*"))


@pytest.mark.skipif(has_sanitizer(), reason="with a sanitizer, 30 daemons cannot keep up with real time")
def test_generated_release_runs_with_zones(start_run):
    generator = Path(__file__).parents[2] / "bench/links/write_release.py"
    scenario = subprocess.check_output(
        [sys.executable, generator, "32-cores", "--zones", "2", "--console-factor", "0.004",
         "--time-factor", "0.001", "--without-limits"], text=True)
    report = start_run(scenario, "--threads", 2).read_report()
    assert sum(node["counters"].get("rankcast_redirects_sent_total", 0) for node in report["nodes"]) > 0
    assert report["metrics"]["metered_byte_ratio"]["max"] > 0

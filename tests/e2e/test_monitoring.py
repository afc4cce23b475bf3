"""The admin endpoint, `status`, and Prometheus."""
import json
import re
import resource
import socket
import string
import time
import urllib.error
from pathlib import Path

import pytest
from harness import SOURCE_DIRECTORY, Keys, run_command, run_rankcast, wait_until

RULES_PATH = SOURCE_DIRECTORY / "deploy" / "prometheus" / "alerts.yml"


@pytest.fixture
def router(network):
    """Returns a router that has served one fetch."""
    network.start_origins()
    daemon = network.start_router("--threads", 2, "--disk-cache", network.make_path("cache"),
                                  "--disk-cache-size", "16MiB")
    network.fetch_content(network.publish_content(1_000_000), [daemon])
    return daemon


def test_status_shows_faces_routes_pit_and_cache(network, router):
    wait_until(lambda: len(router.get_status()["routes"]) == 2, "a route to each origin")
    status = json.loads(run_rankcast("status", router.admin_address, "--json").stdout)
    assert (status["role"], status["listen"]) == ("router", router.address)
    assert status["cache"]["used_bytes"] >= 1_000_000
    text = run_rankcast("status", router.admin_address).stdout
    assert {"neighbors", "routes", "pit", "cache"} <= set(text.splitlines())
    assert all(origin.address in text for origin in network.origins)


def test_status_without_a_response_is_unavailable():
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        address = "{}:{}".format(*silent_server.getsockname())
        assert address in run_rankcast("status", address, "--timeout", 0.2, expected_code=3).stderr


def test_admin_endpoint_is_read_only(network):
    daemon = network.start_router()
    for method, path, expected_code in [("POST", "/status", 405), ("PUT", "/", 405), ("GET", "/", 404)]:
        with pytest.raises(urllib.error.HTTPError) as error:
            daemon.request_admin(path, method)
        assert error.value.code == expected_code


def test_incomplete_request_delays_neither_other_requests_nor_shutdown(network):
    daemon = network.start_router()
    with socket.create_connection(daemon.admin_address.split(":")) as connection:
        connection.sendall(b"GET /metr")
        assert daemon.request_admin("/livez") == "ok\n"
        daemon.terminate()


def test_idle_connections_leave_descriptors_for_the_store_and_for_health_checks(network):
    origin, _ = network.start_origins()
    resource.prlimit(origin.popen.pid, resource.RLIMIT_NOFILE, (128, 128))
    for _ in range(200):
        network.enter_context(socket.create_connection(origin.admin_address.split(":")))
    assert origin.request_admin("/livez") == "ok\n"
    assert len(list(Path(f"/proc/{origin.popen.pid}/fd").iterdir())) < 40
    network.publish_content(1000)
    assert "cannot accept" not in origin.read_stderr()


def test_admin_endpoint_waits_for_a_free_descriptor(network):
    router = network.start_router()
    router.get_status()  # Waits for the workers to start. UBSan needs a pipe for its first check of a type.
    limits = resource.prlimit(router.popen.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(router.popen.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    start_time = time.monotonic()
    with socket.create_connection(router.admin_address.split(":")):
        wait_until(lambda: "(failure 4 of this run)" in router.read_stderr(), "four attempts to accept")
    assert time.monotonic() - start_time > 0.7
    resource.prlimit(router.popen.pid, resource.RLIMIT_NOFILE, limits)
    assert router.request_admin("/livez") == "ok\n"


def expect_service_errors(daemon, expected_reasons):
    wait_until(lambda: [row["reason"] for row in daemon.get_status()["service_errors"]] == expected_reasons,
               f"the service errors {expected_reasons}")
    assert daemon.request_admin("/livez") == "ok\n"
    assert daemon.get_metric("rankcast_can_serve") == (not expected_reasons)
    if not expected_reasons:
        assert daemon.request_admin("/healthz") == "ok\n"
    for reason in expected_reasons:
        with pytest.raises(urllib.error.HTTPError, match="503") as error:
            daemon.request_admin("/healthz")
        assert f"{reason}: " in error.value.read().decode()
        assert daemon.get_metric("rankcast_service_error", reason=reason) == 1
        assert reason in run_rankcast("status", daemon.admin_address).stdout


def test_router_that_cannot_serve_says_why(network, router):
    expect_service_errors(router, [])
    other_keys = Keys(network.make_path("keys"))
    expect_service_errors(network.start_router(keys=other_keys), ["wrong_network_key", "no_route"])
    other_keys.network_key = network.keys.network_key
    expect_service_errors(network.start_router(keys=other_keys), ["untrusted_catalog"])
    for origin in network.origins:
        origin.terminate()
    expect_service_errors(router, ["no_route"])
    for origin in network.origins:
        origin.restart()
    expect_service_errors(router, [])


def test_metrics_pass_promtool_and_cover_the_rules_and_the_manual(network, router):
    exposed_names = set()
    for daemon in [router, network.origins[0], network.start_router(peers=[])]:
        text = daemon.request_admin("/metrics")
        run_command("promtool", "check", "metrics", input=text)
        exposed_names.update(re.findall(r"# TYPE (\w+)", text))
    for path in [RULES_PATH, SOURCE_DIRECTORY / "docs" / "monitoring.md"]:
        assert set(re.findall(r"(?<!:)\brankcast_\w+", path.read_text())) - exposed_names == set()


def start_prometheus(network, daemons):
    """Returns a function that evaluates an expression, once all daemons are scraped."""
    config_path = network.make_path("prometheus")
    targets = [daemon.admin_address for daemon in daemons]
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "rankcast", "static_configs": [{"targets": targets}]}],
    }))
    prometheus = network.start_process("prometheus", "--config.file", config_path, "--storage.tsdb.path",
                                       network.make_path("samples"), "--web.listen-address", "127.0.0.1:0")
    wait_until(lambda: "Server is ready" in prometheus.read_stderr(), "Prometheus to start")
    # Another thread logs the address, before or after that message.
    address = wait_until(lambda: re.search(r'"Listening on".* address=(\S+)\n', prometheus.read_stderr()),
                         "the address of Prometheus")[1]

    def run_query(expression):
        return run_command("promtool", "query", "instant", f"http://{address}", expression).stdout.strip()

    wait_until(lambda: run_query(f"sum(up) == {len(daemons)}"), "healthy targets")
    return run_query


def test_prometheus_scrapes_the_daemons_and_fires_an_alert(network, router):
    run_query = start_prometheus(network, [router, *network.origins])
    assert run_query(f'rankcast_generations_verified_total{{instance="{router.admin_address}"}} == 5')
    assert not run_query('ALERTS{alertstate="firing"}')
    network.keys.network_key.unlink()
    router.reload_config()
    wait_until(lambda: run_query('ALERTS{alertname="RankcastReloadFailed", alertstate="firing"}'), "an alert")


def test_each_query_of_the_dashboard_has_a_result(network, router):
    content = network.publish_content(20_000_000, name='/test/"quoted" \\ name')
    network.start_fetch(content, [router], "--rate-limit", "1Mbit/s")
    run_query = start_prometheus(network, [router, *network.origins])
    dashboard = json.loads((SOURCE_DIRECTORY / "deploy/grafana/rankcast.json").read_text())
    variables = {"__rate_interval": "10s"}
    for variable in dashboard["templating"]["list"][1:]:
        metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", variable["query"]).groups()
        wait_until(lambda: run_query(f'{metric}{{{label}!=""}}'), variable["query"])
        variables[variable["name"]] = variable["allValue"]
    expressions = {}
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            expression = expressions[panel["title"]] = string.Template(target["expr"]).substitute(variables)
            result = wait_until(lambda: run_query(expression), f"a result of {expression}")
            assert "NaN" not in result
            assert all(f'{label}="' in result for label in re.findall(r"{{(\w+)}}", target["legendFormat"]))
    assert run_query(expressions["Active fetches"] + " == 1")
    assert run_query(expressions["Completed fetches"] + " == 1")
    assert run_query(expressions["Nodes that cannot serve"] + " == 0")


def test_number_of_series_is_bounded(network):
    network.start_origins()
    silent_peer = network.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    silent_peer.bind(("", 0))
    port = silent_peer.getsockname()[1]
    silent_addresses = [f"127.0.1.{host}:{port}" for host in range(1, 41)]
    router = network.start_router(peers=[*network.origins, *silent_addresses])
    for _ in range(20):
        content = network.publish_content(1000)
        network.fetch_content(content, [router])
    metrics = router.request_admin("/metrics")
    assert metrics.count("\nrankcast_name_size_bytes{") == 16
    assert router.get_metric("rankcast_name_cached_bytes", name=content.name) == 1000
    assert metrics.count("\nrankcast_neighbor_usable{") == 32
    assert router.get_metric("rankcast_neighbor_usable") == 2
    assert router.get_metric("rankcast_omitted_neighbors") == 10


def test_origin_is_ready_once_it_votes(network):
    first = network.start_origin("--origin-count", 2)
    assert first.request_admin("/healthz") == "ok\n"
    with pytest.raises(urllib.error.HTTPError, match="503") as error:
        first.request_admin("/readyz")
    assert "not_voting: " in error.value.read().decode()
    assert not network.start_router(peers=[]).is_ready()
    network.start_origin("--origin-count", 2)
    wait_until(first.is_ready, "the origin to be ready")

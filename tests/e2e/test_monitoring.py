"""The admin endpoint, `status`, and Prometheus."""
import json
import re
import socket
import urllib.error

import pytest
from harness import SOURCE_DIRECTORY, run_command, run_rankcast, wait_until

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
        assert daemon.request_admin("/healthz") == "ok\n"
        daemon.terminate()


def test_metrics_pass_promtool_and_cover_the_rules_and_the_manual(network, router):
    exposed_names = set()
    for daemon in [router, network.origins[0]]:
        text = daemon.request_admin("/metrics")
        run_command("promtool", "check", "metrics", input=text)
        exposed_names.update(re.findall(r"# TYPE (\w+)", text))
    for path in [RULES_PATH, SOURCE_DIRECTORY / "docs" / "deployment.md"]:
        assert set(re.findall(r"(?<!:)\brankcast_\w+", path.read_text())) - exposed_names == set()


def test_prometheus_scrapes_the_daemons_and_fires_an_alert(network, router):
    config_path = network.make_path("prometheus")
    targets = [daemon.admin_address for daemon in [router, *network.origins]]
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "rankcast", "static_configs": [{"targets": targets}]}],
    }))
    prometheus = network.start_process("prometheus", "--config.file", config_path, "--storage.tsdb.path",
                                       network.make_path("samples"), "--web.listen-address", "127.0.0.1:0")
    wait_until(lambda: "Server is ready" in prometheus.read_stderr(), "Prometheus to start")
    address = re.search(r'"Listening on".* address=(\S+)', prometheus.read_stderr())[1]

    def run_query(expression):
        return run_command("promtool", "query", "instant", f"http://{address}", expression).stdout.strip()

    wait_until(lambda: run_query("sum(up) == 3"), "three healthy targets")
    assert run_query(f'rankcast_generations_verified_total{{instance="{router.admin_address}"}} == 5')
    assert not run_query('ALERTS{alertstate="firing"}')
    network.keys.network_key.unlink()
    router.reload_config()
    wait_until(lambda: run_query('ALERTS{alertname="RankcastReloadFailed", alertstate="firing"}'), "an alert")

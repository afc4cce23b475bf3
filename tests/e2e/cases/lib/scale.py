"""Runs scenarios, and reads the metrics of daemons."""

import concurrent.futures
import json
import subprocess
import urllib.request
from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, require_condition

SENT_BYTES_METRIC = 'rankcast_udp_bytes_total{direction="sent"}'


def run_scenario(network, text):
    """Returns the report of `rankcast-testbed run`. A run that exceeds the limit of lag is accepted."""
    Path("scenario.toml").write_text(text)
    process = subprocess.run(
        [
            network.binary.with_name("rankcast-testbed"),
            "run",
            "scenario.toml",
            "--rankcast",
            network.binary,
            "--report",
            "report.json",
        ],
        capture_output=True,
        text=True,
    )
    require_condition(
        process.returncode in (0, 1, 3) and Path("report.json").exists(),
        f"rankcast-testbed exited {process.returncode}: {process.stderr[-300:]}",
    )
    return json.loads(Path("report.json").read_text())


def compute_client_mbps(report, start_s, end_s):
    """Returns the rate at which all clients together have received IP bytes from `start_s` to `end_s`."""
    series = report["series"]
    start_index, end_index = (round(time_s / series["interval_s"]) for time_s in (start_s, end_s))
    return 8e-6 * sum(series["client_bytes_received"][start_index:end_index]) / (end_s - start_s)


def get_metrics(daemon):
    """Returns the samples of /metrics by name, or no samples if `daemon` does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{daemon.address}/metrics", timeout=10) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def list_metric_values(daemons, name):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        return [metrics.get(name) for metrics in pool.map(get_metrics, daemons)]


def enroll_daemon(daemon):
    subprocess.run(
        [
            daemon.binary,
            "enroll",
            daemon.label,
            "--role",
            daemon.role,
            *NETWORK_KEY_ARGUMENTS,
            "--output",
            f"{daemon.label}.pem",
        ],
        check=True,
        capture_output=True,
    )
    del daemon.settings["network-key"]
    daemon.settings["identity"] = f"{daemon.label}.pem"


def simulate_scenario(network, text, seed):
    """Returns the report of `rankcast-testbed simulate`."""
    Path("scenario.toml").write_text(text)
    process = subprocess.run(
        [
            network.binary.with_name("rankcast-testbed"),
            "simulate",
            "scenario.toml",
            f"--seed={seed}",
            "--payload=omitted",
            "--report=report.json",
        ],
        capture_output=True,
        text=True,
    )
    require_condition(
        process.returncode in (0, 1), f"rankcast-testbed exited {process.returncode}: {process.stderr}"
    )
    return json.loads(Path("report.json").read_text())


def count_failed_fetches(report):
    return sum(client["outcome"] != "success" for client in report["clients"])

"""Publishes and fetches directories, and runs the commands that harness.py lacks."""

import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from harness import PUBLISHER_ARGUMENTS, TRUST_ARGUMENTS, Command, require_success
from statements import list_statement_arguments


def create_build(network, directory, file_count, file_size_bytes, base=None, changed_file_count=0):
    """Writes random files, or copies `base` and replaces its first `changed_file_count` files."""
    if base:
        shutil.copytree(base, directory)
    Path(directory).mkdir(exist_ok=True)
    for index in range(changed_file_count if base else file_count):
        Path(directory, f"asset{index:03}").write_bytes(network.rng.randbytes(file_size_bytes))
    return directory


def publish_build(network, directory, name, origins, arguments=()):
    return require_success(
        network.run_command(
            "publish", origins, [directory, name, "--quiet", *PUBLISHER_ARGUMENTS, *arguments], timeout_s=30
        )
    )


def fetch_build(network, name, router, output, arguments=()):
    return network.run_command(
        "fetch", [router], [name, "--quiet", *TRUST_ARGUMENTS, "--output", output, *arguments]
    )


def run_rankcast(network, *arguments):
    process = subprocess.Popen(
        [network.binary, *map(str, arguments), *list_statement_arguments(network.binary, arguments), "--json"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    return Command(arguments[0], process, time.monotonic()).wait_for_exit()


def run_studio_command(network, origins, *arguments):
    return run_rankcast(
        network, *arguments, *(f"--origin={origin}" for origin in origins), *PUBLISHER_ARGUMENTS
    )


def get_received_mb(fetch):
    return sum(path["bytes_received"] for path in fetch.result["paths"]) / 1e6


def get_metric(daemon, metric_name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{daemon}/metrics").read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(metric_name))

#!/usr/bin/python3
"""Runs one `rankcast fetch --preload --wait` process per console, and times them from a scheduled release.

The time of the key is that of the JSON report, less the duration of the installation: an upper bound.
"""
import argparse
import contextlib
import datetime
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

NAME = "/studio/game/2.0"
CONCURRENT_PRELOAD_COUNT = 20


def start_process(stack: contextlib.ExitStack, command: list[Any], **options: Any) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(command, text=True, **options))
    stack.callback(process.terminate)
    return process


def print_delays(event: str, delays_s: list[float]) -> None:
    delays_s = sorted(delays_s)
    print(f"{event} after the release time: first {delays_s[0]:.2f} s, "
          f"median {delays_s[len(delays_s) // 2]:.2f} s, p99 {delays_s[len(delays_s) * 99 // 100]:.2f} s, "
          f"last {delays_s[-1]:.2f} s")


def measure_release(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    program = arguments.program.resolve()
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster_process = start_process(
        stack, [program, "cluster", "--origins", "4", "--routers", str(arguments.routers), "--json"],
        stdout=subprocess.PIPE)
    assert cluster_process.stdout
    cluster = json.loads(cluster_process.stdout.readline())
    keys = Path(cluster["directory"])
    publisher_options = [f"--key={keys}/publisher.key", f"--network-key={keys}/network.key",
                         *(f"--origin={origin['address']}" for origin in cluster["origins"])]
    content = os.urandom(arguments.size_bytes)
    (directory / "source").write_bytes(content)
    subprocess.run([program, "publish", directory / "source", NAME, "--embargo", *publisher_options],
                   check=True, capture_output=True)

    consoles: list[subprocess.Popen[str]] = []

    def wait_for_preload(index: int) -> None:
        log_path = directory / str(index) / "log"
        while "waiting" not in log_path.read_text() and consoles[index].poll() is None:
            time.sleep(0.01)

    for index in range(arguments.consoles):
        routers = [cluster["routers"][(index + offset) % arguments.routers] for offset in (0, 1)]
        (directory / str(index)).mkdir()
        log_path = directory / str(index) / "log"
        with log_path.open("w") as log:
            consoles.append(start_process(
                stack, [program, "fetch", NAME, "--preload", "--wait", "--trust", keys / "publisher.pub",
                        "--json", "--output", "output",
                        *(f"--via={router['address']}" for router in routers)],
                cwd=log_path.parent, stdout=log, stderr=log))
        if index >= CONCURRENT_PRELOAD_COUNT:
            wait_for_preload(index - CONCURRENT_PRELOAD_COUNT)
    for index in range(len(consoles)):
        wait_for_preload(index)

    release_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=5)
    subprocess.run([program, "release", NAME, "--at", release_time.isoformat(), *publisher_options],
                   check=True, capture_output=True)
    key_delays_s, installation_delays_s = [], []
    for index, console in enumerate(consoles):
        log_path = directory / str(index) / "log"
        if console.wait() != 0 or log_path.with_name("output").read_bytes() != content:
            raise RuntimeError(f"console {index} has no correct output: {log_path.read_text()}")
        installation_delays_s.append(log_path.stat().st_mtime - release_time.timestamp())
        report = json.loads(log_path.read_text().splitlines()[-1])
        key_delays_s.append(installation_delays_s[-1] - report["elapsed_s"])
    print_delays("key", key_delays_s)
    print_delays("installed", installation_delays_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=Path(__file__).resolve().parents[2] / "build/bin/rankcast",
                        type=Path)
    parser.add_argument("--consoles", type=int, default=2000)
    parser.add_argument("--routers", type=int, default=15)
    parser.add_argument("--size-bytes", type=int, default=300_000)
    with contextlib.ExitStack() as stack:
        measure_release(parser.parse_args(), stack)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Runs one `rankcast fetch --preload --wait` process per console, and times them from a scheduled release.

Each time ends with the exit of the process, so it includes the installation.
"""
import argparse
import concurrent.futures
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


def wait_for_exit(process: subprocess.Popen[str]) -> float:
    if process.wait() != 0:
        raise RuntimeError(f"a fetch exited with code {process.returncode}")
    return time.time()


def measure_release(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    program = arguments.program
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster_process = start_process(
        stack, [program, "cluster", "--origins", "4", "--routers", str(arguments.routers), "--json"],
        stdout=subprocess.PIPE)
    assert cluster_process.stdout
    cluster = json.loads(cluster_process.stdout.readline())
    keys = Path(cluster["directory"])
    publisher_options = ["--key", keys / "publisher.key", "--network-key", keys / "network.key",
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
                        "--output", "output", *(f"--via={router['address']}" for router in routers)],
                cwd=log_path.parent, stdout=log, stderr=log))
        if index >= CONCURRENT_PRELOAD_COUNT:
            wait_for_preload(index - CONCURRENT_PRELOAD_COUNT)
    for index in range(len(consoles)):
        wait_for_preload(index)

    with concurrent.futures.ThreadPoolExecutor(len(consoles)) as executor:
        exit_times = executor.map(wait_for_exit, consoles)
        release_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=5)
        subprocess.run([program, "release", NAME, "--at", release_time.isoformat(), *publisher_options],
                       check=True, capture_output=True)
        delays_s = sorted(exit_time - release_time.timestamp() for exit_time in exit_times)
    if any((directory / str(index) / "output").read_bytes() != content for index in range(len(consoles))):
        raise RuntimeError("an output differs from the source")
    print(f"{len(consoles)} consoles installed after the release time: first {delays_s[0]:.2f} s, "
          f"median {delays_s[len(consoles) // 2]:.2f} s, p99 {delays_s[len(consoles) * 99 // 100]:.2f} s, "
          f"last {delays_s[-1]:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=Path(__file__).resolve().parents[2] / "build/bin/rankcast",
                        type=os.path.abspath)
    parser.add_argument("--consoles", type=int, default=2000)
    parser.add_argument("--routers", type=int, default=15)
    parser.add_argument("--size-bytes", type=int, default=300_000)
    with contextlib.ExitStack() as stack:
        measure_release(parser.parse_args(), stack)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures, on real processes, consoles that update, preload or install a tree through cold routers with thin
uplinks and no peer links. Run scripts/build first."""
import argparse
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_network import DEFAULT_PROGRAM, LocalNetwork, Run

FILE_COUNT = 40
RATE_LIMITS_MBPS = (200, 60, 40)
HEADER_FACTOR = 1.0425


def publish_versions(network: LocalNetwork, delta_bytes: int) -> None:
    """The second version replaces the second half of each file."""
    half_bytes = delta_bytes // FILE_COUNT
    for index in range(FILE_COUNT):
        common_bytes = os.urandom(half_bytes)
        for version in ("v1", "v2"):
            (network.directory / version).mkdir(exist_ok=True)
            (network.directory / version / f"{index}.pak").write_bytes(common_bytes + os.urandom(half_bytes))
    network.publish_version(network.directory / "v1", "/game/1")
    network.publish_version(network.directory / "v2", "/game/2", "--base", "/game/1")


def start_edge(network: LocalNetwork, uplink_mbps: float) -> str:
    link = network.enter_context(subprocess.Popen(
        [DEFAULT_PROGRAM.with_name("rankcast-testbed"), "link", "--to", network.router, "--rtt-ms", "20",
         "--downlink-mbps", str(uplink_mbps)], stdout=subprocess.PIPE, text=True))
    network.callback(link.terminate)
    assert link.stdout
    return network.start_daemon("router", peers=[link.stdout.readline().split()[-1]])[0]


def run_console(network: LocalNetwork, edges: list[str], mode: str, rate_limit_mbps: int) -> Run:
    output_name = f"console{rate_limit_mbps}"
    arguments = ["fetch", "/game/2", "--via", ",".join(edges), "--trust", "publisher.pub", "--output",
                 output_name, "--rate-limit", f"{rate_limit_mbps}Mbit/s"]
    run = network.run_command(*arguments, *(["--preload"] if mode == "preload" else []))
    network.fetch_version("/game/2", output_name, network.directory / "v2")
    return run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--directory", type=Path, default=Path("."), help="for temporary files")
    parser.add_argument("--modes", nargs="+", choices=["update", "preload", "install"], default=["update"])
    parser.add_argument("--delta-mb", type=int, default=160)
    parser.add_argument("--edge-count", type=int, default=3)
    parser.add_argument("--uplink-mbps", type=float, default=25)
    arguments = parser.parse_args()
    with LocalNetwork(arguments.program, arguments.directory) as network:
        publish_versions(network, arguments.delta_mb * 10**6)
        network.fetch_version("/game/1", "base", network.directory / "v1")
        shutil.rmtree(network.directory / "v1")
        for mode in arguments.modes:
            edges = [start_edge(network, arguments.uplink_mbps) for _ in range(arguments.edge_count)]
            for rate_mbps in RATE_LIMITS_MBPS:
                network.remove_output(f"console{rate_mbps}")
                if mode != "install":
                    network.copy_output("base", f"console{rate_mbps}")
            with ThreadPoolExecutor() as executor:
                runs = [executor.submit(run_console, network, edges, mode, rate) for rate in RATE_LIMITS_MBPS]
            size_mbit = 8 * HEADER_FACTOR * arguments.delta_mb * (2 if mode == "install" else 1)
            for rate_mbps, run in zip(RATE_LIMITS_MBPS, runs):
                limit_s = size_mbit / min(rate_mbps, arguments.edge_count * arguments.uplink_mbps)
                print(f"{mode} at {rate_mbps} Mbit/s: {run.result()}; the limit is {limit_s:.1f} s")


if __name__ == "__main__":
    main()

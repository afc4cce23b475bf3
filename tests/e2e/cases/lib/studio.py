"""Runs studio and console commands, and observes the votes in the stores of the origins."""

import datetime
import os
import random
import signal
import time
from pathlib import Path

from harness import (
    NETWORK_KEY_ARGUMENTS,
    PUBLISHER_ARGUMENTS,
    TRUST_ARGUMENTS,
    create_network,
    require_condition,
    require_success,
)
from operations import wait_until_ready

IS_CONTROL = os.environ.get("CONTROL") == "1"
NAME_PREFIX = "/cilverne/starfall"


def get_name(label):
    return f"{NAME_PREFIX}/{label}"


def generate_bytes(seed, size_bytes=100_000):
    return random.Random(seed).randbytes(size_bytes)


def write_tree(directory, files):
    """`files` maps relative paths to bytes."""
    for relative_path, data in files.items():
        path = Path(directory, relative_path)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    return Path(directory)


def format_time(unix_time):
    return datetime.datetime.fromtimestamp(unix_time, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class Studio:
    """A full mesh of origins and one router."""

    def __init__(self, origin_count=3):
        self.network = create_network()
        self.origins = self.network.start_origins(origin_count)
        self.router = self.network.start_router("edge", self.origins)

    def add_distant_links(self, rtt_ms=200):
        """Returns the addresses at which a build server reaches the origins with a round trip of `rtt_ms`."""
        return [self.network.add_link(origin, 100, rtt_ms) for origin in self.origins]

    def start_command(self, kind, *arguments, origins=None, timeout_s=20):
        key_arguments = NETWORK_KEY_ARGUMENTS if kind == "purge" else PUBLISHER_ARGUMENTS
        origin_arguments = [f"--origin={origin}" for origin in origins or self.origins]
        quiet_arguments = ["--quiet"] if kind == "publish" else []
        return self.network.start_command(
            kind, [], [*arguments, *origin_arguments, *key_arguments, *quiet_arguments], timeout_s=timeout_s
        )

    def run_command(self, kind, *arguments, **options):
        return self.start_command(kind, *arguments, **options).wait_for_exit()

    def require_command(self, kind, *arguments, **options):
        return require_success(self.run_command(kind, *arguments, **options))

    def publish_tree(self, label, files, *arguments):
        return self.require_command(
            "publish", write_tree(f"source-{label}", files), get_name(label), *arguments
        )

    def start_console_command(self, kind, *arguments, **options):
        return self.network.start_command(kind, [self.router], [*arguments, *TRUST_ARGUMENTS], **options)

    def run_console_command(self, kind, *arguments, **options):
        return self.start_console_command(kind, *arguments, **options).wait_for_exit()

    def fetch_name(self, name, output, *arguments, **options):
        return self.run_console_command("fetch", name, "--quiet", "--output", output, *arguments, **options)

    def count_voting_origins(self):
        """Returns the number of origins that have stored a vote whose record is not committed."""
        return sum(any((origin.store / "records").glob("*.vote")) for origin in self.origins)

    def wait_for_votes(self, command):
        """Returns when a majority has stored the vote of `command`, which then has yet to commit it."""
        while self.count_voting_origins() <= len(self.origins) // 2:
            require_condition(
                command.process.poll() is None, f"{command.kind} ended before its vote was observed"
            )
            time.sleep(0.002)

    def kill_after_votes(self, command):
        self.wait_for_votes(command)
        command.process.kill()
        command.wait_for_exit()


class LinkedStudio(Studio):
    """The last origin reaches the others only through `peer_links`."""

    def __init__(self, rtt_ms=300):
        self.network = create_network()
        self.origins = first, second, third = self.network.add_origins(3)
        first.settings["peer"] = [second.address]
        self.peer_links = [self.network.connect_daemons(third, peer, 100, rtt_ms) for peer in (first, second)]
        for origin in self.origins:
            origin.start_process()
        self.router = self.network.start_router("edge", [first, second])
        wait_until_ready(*self.origins)

    def overtake_command(self, arguments, later_commands):
        """Runs `later_commands` while only the last origin has the vote of a command, and returns that one.

        With CONTROL=1, they run after its end. `has_isolated_vote` is false then, or on too slow a host.
        """
        time.sleep(1)
        distant_link = self.network.add_link(self.origins[0], 100, 300)
        links = [*self.peer_links, distant_link]
        command = self.start_command(*arguments, origins=[self.origins[2], distant_link], timeout_s=40)
        while command.process.poll() is None and (IS_CONTROL or self.count_voting_origins() == 0):
            time.sleep(0.002)
        for link in links:
            link.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        self.has_isolated_vote = [any((origin.store / "records").glob("*.vote"))
                                  for origin in self.origins] == [False, False, True]
        for later_arguments in later_commands:
            self.require_command(*later_arguments, origins=self.origins[:2])
        for link in links:
            link.process.send_signal(signal.SIGCONT)
        return command.wait_for_exit()


def flip_scattered_bits(data, first_offset):
    """Changes every chunk of `data`, so that only a delta makes the update small."""
    changed = bytearray(data)
    for offset in range(first_offset, len(changed), 20_000):
        changed[offset] ^= 1
    return bytes(changed)


def count_received_bytes(fetch):
    return sum(path["bytes_received"] for path in fetch.result["paths"])

"""Compares a console with a model while two channels move over versions with hotfixes and reverts."""
import dataclasses
import json
import os
import random

import pytest

from harness import RANKCAST, Content, run_rankcast
from test_mixed_releases import RELEASE_VARIABLES

CHANNELS = ("/live", "/next")
# Each version with its base and its build. 3 reverts 2, 4 applies it again, and two hotfixes are branches.
VERSIONS = {"/1": (None, 0), "/1.1": ("/1", 2), "/2": ("/1", 1), "/3": ("/2", 0), "/4": ("/3", 1),
            "/4.1": ("/4", 3), "/5": ("/4", 4)}


def list_ancestors(name):
    base = VERSIONS[name][0]
    return [base, *list_ancestors(base)] if base else []


def make_build(name):
    return random.Random(0).randbytes(20_000) + f"build {VERSIONS[name][1]}".encode()


@dataclasses.dataclass
class LocalVersion:
    name: str
    channels: set


class ModelConsole:
    def __init__(self, network, is_directory):
        self.network = network
        network.start_origins()
        self.router = network.start_router()
        self.output_path = network.make_path("console") / "game"
        self.build_path = self.output_path / "build" if is_directory else self.output_path
        self.targets = {}
        self.installed = self.staged = None
        self.trace = []
        for name, (base, _) in VERSIONS.items():
            path = network.make_path("source")
            if is_directory:
                path.mkdir()
            (path / "build" if is_directory else path).write_bytes(make_build(name))
            network.start_publish(Content(name, path), *([f"--base={base}"] if base else [])).wait_for_exit()

    def set_channel(self, channel, name):
        self.trace.append(f"{channel} -> {name}")
        version = json.loads(self.network.change_name("channel", "set", channel, name, "--json").stdout)
        run_rankcast("channel", "wait", channel, "--after", version["channel_version"] - 1, "--via",
                     self.router.address, "--trust", self.network.keys.public_key)
        self.targets[channel] = name

    def find_later_version(self, channel):
        return next((version for version in filter(None, (self.installed, self.staged))
                     if channel not in version.channels and
                     self.targets[channel] in list_ancestors(version.name)), None)

    def fetch_name(self, name, *arguments):
        self.trace.append(" ".join(("fetch", name, *arguments)))
        target, is_staging = self.targets.get(name, name), "--stage" in arguments
        later = self.find_later_version(name) if "--preload" in arguments else None
        # An installation can neither keep an earlier version than the target, nor replace the staged one.
        is_refused = (later is not None and later is self.staged and not is_staging and
                      make_build(self.installed.name) != make_build(target))
        fetch = self.network.start_fetch(Content(name, None), [self.router], *arguments,
                                         output_path=self.output_path)
        fetch.wait_for_exit(7 if is_refused else 0)
        if not is_refused:
            assert json.loads(fetch.read_stdout()).get("later_version") == (later and later.name), self.trace
        if not later:
            self.staged = LocalVersion(target, {name} & set(CHANNELS))
            if self.installed and self.installed.name == target:
                self.staged.channels |= self.installed.channels
        if not later and not is_staging:
            self.installed, self.staged = self.staged, None

    def commit_version(self):
        self.trace.append("commit")
        run_rankcast("commit", self.output_path, expected_code=0 if self.staged else 4)
        self.installed, self.staged = self.staged or self.installed, None

    def run_random_step(self, generator):
        channel, name = generator.choice(CHANNELS), generator.choice(list(VERSIONS))
        choice = generator.randrange(8)
        # A commit refuses the version of a channel that has moved.
        if generator.random() < 0.7 and not (self.staged and channel in self.staged.channels):
            self.set_channel(channel, name)
        if choice == 0:
            self.commit_version()
        elif choice == 1:
            self.fetch_name(self.installed.name if generator.random() < 0.5 else name)
        else:
            self.fetch_name(channel, *(["--preload", "--wait"] if choice > 3 else []),
                            *(["--stage"] if choice in (3, 4) else []))
        assert self.build_path.read_bytes() == make_build(self.installed.name), self.trace


@pytest.mark.parametrize("is_directory", [False, True])
@pytest.mark.parametrize("seed, release", enumerate([None, None, "0.4.0", "0.5.0"]))
def test_only_a_channel_that_has_led_to_a_version_replaces_it_with_its_ancestor(network, is_directory, seed,
                                                                                release):
    program = os.environ.get(RELEASE_VARIABLES[release]) if release else RANKCAST
    if not program:
        pytest.skip(f"needs {RELEASE_VARIABLES[release]}")
    console = ModelConsole(network, is_directory)
    console.set_channel("/next", "/4")
    console.set_channel("/live", "/4.1")
    network.programs["console"] = program
    console.fetch_name("/live")
    network.programs["console"] = RANKCAST
    console.fetch_name("/next", "--preload", "--wait")
    if release:
        console.set_channel("/live", "/3")
        console.fetch_name("/live", "--preload", "--wait")
    generator = random.Random(int(os.environ.get("RANKCAST_CHANNEL_SEED", 0)) + seed)
    for _ in range(40):
        console.run_random_step(generator)

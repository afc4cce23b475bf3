"""Runs the commands of docs/release-guide.md and docs/launcher-guide.md, without added options."""

import random
import subprocess
import time
from pathlib import Path

from harness import PUBLISHER_ARGUMENTS, TRUST_ARGUMENTS, Command, create_network, require_success
from operations import wait_until_ready
from trees import create_tree

LIVE, NEXT = "/game/stable", "/game/next"
GAME = ["--product", "starfall", "--component", "game"]
OUTPUT = Path("starfall")


def generate_bytes(seed, size_bytes=300_000):
    return random.Random(seed).randbytes(size_bytes)


def start_program(binary, *arguments):
    process = subprocess.Popen(
        [binary, *map(str, arguments), "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    return Command(str(arguments[0]), process, time.monotonic())


class Fleet:
    """Two origins and one router. `binary` selects another release for one command."""

    def __init__(self, router_settings=None):
        self.network = create_network()
        self.origins = self.network.start_origins(2)
        self.router = self.network.start_router("edge", self.origins, router_settings)
        wait_until_ready(*self.origins, self.router)

    def run_program(self, *arguments, binary=None):
        return start_program(binary or self.network.binary, *arguments).wait_for_exit()

    def run_studio_command(self, *arguments, binary=None):
        origin_arguments = [f"--origin={origin}" for origin in self.origins]
        return require_success(
            self.run_program(*arguments, *origin_arguments, *PUBLISHER_ARGUMENTS, binary=binary)
        )

    def publish_files(self, name, files, *arguments, binary=None):
        source = create_tree("build" + name.replace("/", "-"), files)
        return self.run_studio_command("publish", source, name, "--quiet", *arguments, binary=binary)

    def set_channel(self, channel, name, *arguments):
        return self.run_studio_command("channel", "set", channel, name, *arguments)

    def start_console_command(self, *arguments, binary=None):
        return start_program(
            binary or self.network.binary,
            *arguments,
            f"--via={self.router}",
            *TRUST_ARGUMENTS,
            "--timeout=15",
        )

    def start_fetch(self, name, *arguments, output=OUTPUT, binary=None):
        return self.start_console_command(
            "fetch", name, "--output", output, "--quiet", *arguments, binary=binary
        )

    def run_fetch(self, name, *arguments, **options):
        return self.start_fetch(name, *arguments, **options).wait_for_exit()

    def require_fetch(self, name, *arguments, **options):
        return require_success(self.run_fetch(name, *arguments, **options))

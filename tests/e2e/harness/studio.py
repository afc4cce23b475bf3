"""Two origins, a router and one console's output, with the commands of a studio and its launcher."""
import json
import os
import shutil

from .network import Content
from .processes import DIFF_COMMAND, run_command, run_rankcast


class Studio:
    def __init__(self, network, *origin_arguments):
        self.network = network
        self.change_name = network.change_name
        network.start_origins(2, *origin_arguments)
        self.cache_directory = network.make_path("cache")
        self.router = network.start_router("--disk-cache", self.cache_directory, "--disk-cache-size", "64MiB")
        self.output_path = network.make_path("console") / "game"

    def start_fetch(self, name, *arguments, router=None):
        return self.network.start_fetch(Content(name, None), [router or self.router], *arguments,
                                        output_path=self.output_path)

    def run_fetch(self, name, *arguments, expected_code=0, **options):
        fetch = self.start_fetch(name, *arguments, **options)
        fetch.wait_for_exit(expected_code)
        return json.loads(fetch.read_stdout())

    def list_names(self):
        listing = json.loads(run_rankcast("list", "--via", self.router.address, "--json").stdout)
        return ([row["name"] for row in listing["publications"]]
                + [(row["channel"], row["name"]) for row in listing["channels"]])

    def publish_two_trees(self, *arguments):
        first, second = (Content(f"/game/{number}", self.network.make_path("tree")) for number in (1, 2))
        first.path.mkdir()
        (first.path / "data").write_bytes(os.urandom(6_000_000))
        shutil.copytree(first.path, second.path)
        (second.path / "secret-level").write_bytes(os.urandom(1_000_000))
        self.network.start_publish(first).wait_for_exit()
        self.network.start_publish(second, "--base", first.name, *arguments).wait_for_exit()
        return first, second

    def assert_installed(self, content):
        run_command(*DIFF_COMMAND, content.path, self.output_path)

    def publish_edited_versions(self, count, *successor_arguments):
        """Each version changes every 20,000th byte of 6 MB, so only a delta is small."""
        data = bytearray(os.urandom(6_000_000))
        versions = []
        for number in range(count):
            data[number::20_000] = os.urandom(300)
            version = Content(f"/game/{number}", self.network.make_path("tree"))
            version.path.mkdir()
            (version.path / "data").write_bytes(data)
            arguments = ["--base", versions[-1].name, *successor_arguments] if versions else []
            self.network.start_publish(version, *arguments).wait_for_exit()
            versions.append(version)
        return versions

    def install_version(self, version):
        """Returns the received bytes."""
        report = self.run_fetch(version.name, "--wait")
        self.assert_installed(version)
        return sum(path["bytes_received"] for path in report["paths"])

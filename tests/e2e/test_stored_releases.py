"""Published trees and preloads that an earlier release has written. See the README of the fixture."""
import json
import random
import shutil

import pytest

from harness import DIFF_COMMAND, SOURCE_DIRECTORY, Content, run_command

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests/fixtures"


def write_version(path, number):
    """Each version edits one file and adds one. Version 4 and later remove the file of version 1."""
    data = bytearray(random.Random(0).randbytes(300_000))
    data[1000 * number:1000 * number] = b"edit"
    if path.name.startswith("file"):
        path.write_bytes(data)
    else:
        (path / "maps").mkdir(parents=True)
        (path / "game").write_bytes(data)
        for index in range(1 if number < 4 else 2, number + 1):
            (path / f"maps/{index}").write_bytes(random.Random(index).randbytes(3000))
    return path


class StoredNetwork:
    def __init__(self, network, archive_name="releases-v1/releases.tar.xz"):
        self.network = network
        self.directory = network.make_path("fixture")
        shutil.unpack_archive(FIXTURE_DIRECTORY / archive_name, self.directory)
        for path in (FIXTURE_DIRECTORY / "keys-v1").iterdir():
            shutil.copyfile(path, network.keys.private_key.with_name(path.name))
        for store_name in ("origin1", "origin2"):
            network.start_origin("--origin-count", 2, store_directory=self.directory / store_name)
        network.change_name("recover-history")  # The stores are copies.
        self.router = network.start_router()

    def install_version(self, kind, number, output_name, channel=None, kept_name=None):
        """Compares the output with the published version, and returns the received slices.

        `kept_name` is a file that stays with a warning, because nothing states that the version replaces it.
        """
        output_path, name = self.directory / output_name, f"/{kind}/{number}"
        if channel:
            self.network.change_name("channel", "set", channel, name)
        fetch = self.network.start_fetch(Content(channel or name, None), [self.router], "--wait",
                                         output_path=output_path)
        fetch.wait_for_exit()
        if kept_name:
            assert "the other files of" in fetch.read_stderr() and list(output_path.rglob(kept_name))
        run_command(*DIFF_COMMAND, *(["-x", kept_name] if kept_name else []),
                    write_version(self.network.make_path(kind), number), output_path)
        return json.loads(fetch.read_stdout())["slices_received"]


@pytest.fixture
def stored(network):
    return StoredNetwork(network)


@pytest.mark.parametrize("kind", ["tree", "file"])
def test_stored_versions_are_released_in_order_and_install(stored, kind):
    result = stored.network.change_name("release", f"/{kind}/4", expected_code=2)
    assert f"release /{kind}/3 first" in result.stderr
    for number in (3, 4):
        stored.network.change_name("release", f"/{kind}/{number}")
    for number in (1, 2, 3, 4, 2):
        stored.install_version(kind, number, "updated", "/live")
        stored.install_version(kind, number, f"fresh-{number}")


@pytest.mark.parametrize("kind", ["tree", "file"])
def test_stored_preloads_install_without_a_download(stored, kind):
    stored.network.change_name("release", f"/{kind}/3")
    for output_name in (f"{kind}-update", f"{kind}-fresh"):
        assert stored.install_version(kind, 3, output_name) == 0
        assert not (stored.directory / f"{output_name}.rankcast/preload").exists()


@pytest.mark.parametrize("kind", ["tree", "file"])
def test_stored_version_is_the_base_of_a_new_one(stored, kind):
    network = stored.network
    source = write_version(network.make_path(kind), 5)
    adoptions = ["--adopt=/tree/1", "--adopt=/tree/2"] if kind == "tree" else []
    network.start_publish(Content(f"/{kind}/5", source), "--base", f"/{kind}/2", *adoptions).wait_for_exit()
    for number in (1, 5, 2, 5):
        stored.install_version(kind, number, "updated")
    stored.install_version(kind, 5, "fresh")

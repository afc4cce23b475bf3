"""The client on each platform. RANKCAST_TARGETS selects cross builds; see scripts/test-cross."""
import dataclasses
import json
import os
import re
from pathlib import Path

import pytest

from cases.lib.wine_prefix import WinePrefix
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, Daemon, run_command, wait_until
from harness.network import repeat_option
from harness.ports import find_free_address
from test_installation import SAVE, publish_files, read_files
from test_trees import count_received_bytes

TARGET_NAMES = os.environ.get("RANKCAST_TARGETS", "native").split()


def restrict_targets(*names):
    return pytest.mark.parametrize("target", [name for name in TARGET_NAMES if name in names], indirect=True)


@dataclasses.dataclass
class Target:
    build_directory: Path
    command_prefix: list
    compiler: str = ""
    is_windows: bool = False

    def make_command(self, program):
        path = self.build_directory / program
        return [*self.command_prefix, path.with_suffix(".exe") if self.is_windows else path]

    def run_program(self, program, *arguments, **options):
        return run_command(*self.make_command(program), *arguments, **options)

    def start_fetch(self, network, content, paths, output_path, *arguments):
        return network.start_process(
            *self.make_command("bin/rankcast"), "fetch", content.name, "--json",
            *repeat_option("--via", paths), "--trust", network.keys.public_key, "--output", output_path,
            *arguments)

    def run_fetch(self, *arguments, expected_code=0):
        fetch = self.start_fetch(*arguments)
        fetch.wait_for_exit(expected_code)
        return json.loads(fetch.read_stdout())

    def convert_to_host_path(self, path):
        return Path(path.removeprefix("Z:").replace("\\", "/") if self.is_windows else path)


@pytest.fixture
def wine_prefix(tmp_path):
    """Returns the start of a command that runs a program in a private Wine installation.

    Wine's server creates the programs' sockets, so it must run in the network namespace of the test.
    """
    prefix = WinePrefix(tmp_path / "wine")
    prefix.create(SOURCE_DIRECTORY / "build-windows-x86_64/wine-prefix")
    yield prefix.command_prefix
    prefix.stop_server()


@pytest.fixture(params=TARGET_NAMES)
def target(request):
    directory = SOURCE_DIRECTORY / f"build-{request.param}"
    if request.param == "linux-arm64":
        library_path = f"LD_LIBRARY_PATH={directory}/root/usr/lib/aarch64-linux-gnu"
        return Target(directory, ["qemu-aarch64", "-cpu", "cortex-a57", "-L", "/usr/aarch64-linux-gnu", "-E",
                                  library_path], "aarch64-linux-gnu-gcc")
    if request.param == "windows-x86_64":
        return Target(directory, request.getfixturevalue("wine_prefix"), "x86_64-w64-mingw32-gcc-posix", True)
    return Target(BUILD_DIRECTORY, [])


@pytest.fixture
def router(network):
    network.start_origins()
    return network.start_router()


@pytest.fixture
def lossy_links(network, router):
    links = [network.start_process(BUILD_DIRECTORY / "bin/rankcast-testbed", "link", "--to", router.address,
                                   "--downlink-mbps", 20, "--rtt-ms", rtt_ms, "--loss-rate", loss_rate,
                                   process_class=Daemon) for rtt_ms, loss_rate in [(20, 0.05), (60, 0.15)]]
    for link in links:
        link.wait_until_ready()
    return links


def test_platform_conforms(target, network):
    server = network.start_process(SOURCE_DIRECTORY / "tests/platform/echo_server.py", "127.0.0.1")
    address = wait_until(server.read_stdout, "the address of the echo server").strip()
    result = target.run_program("tests/bin/platform_test", env=os.environ | {"RANKCAST_ECHO_SERVER": address})
    assert "SKIPPED" not in result.stdout


@restrict_targets("linux-arm64", "windows-x86_64")
def test_kernels_and_checksums_match_their_references(target):
    vector_kernel = "ssse3" if target.is_windows else "neon"
    assert f"MatchReference/{vector_kernel}" in target.run_program("tests/bin/coding_test").stdout
    target.run_program("tests/bin/wire_test")


def test_file_arrives_over_two_lossy_links(target, network, lossy_links, tmp_path):
    output_path = tmp_path / "größe 🎮.bin"
    output_path.write_bytes(b"previous")
    content = network.publish_content(8_000_000)
    report = target.run_fetch(network, content, lossy_links, output_path)
    assert output_path.read_bytes() == content.path.read_bytes()
    assert all(path["bytes_received"] > 0 for path in report["paths"])
    assert report["slices_corrupt"] == 0


def test_fetch_falls_back_to_tcp(target, network, router, tmp_path):
    content = network.publish_content(3_000_000)
    address = network.start_tcp_relay(router).address.replace("127.0.0.1", "localhost")
    report = target.run_fetch(network, content, [address], tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == content.path.read_bytes()
    assert report["paths"][0]["transport"] == "tcp"


@restrict_targets("windows-x86_64")
def test_fetch_passes_a_proxy(target, network, router, tmp_path):
    content, proxy_address = network.publish_content(3_000_000), find_free_address()
    proxy = network.start_proxy(proxy_address)
    address = network.start_tcp_relay(router).address
    target.run_fetch(network, content, [f"{address},pinned"], tmp_path / "output", "--proxy",
                     f"player:s3cret@{proxy_address}")
    assert (tmp_path / "output").read_bytes() == content.path.read_bytes()
    assert f"CONNECT {address} " in proxy.read_stdout()


@restrict_targets("windows-x86_64")
def test_fetch_uses_a_mirror(target, network, mirror, tmp_path):
    network.start_origins()
    content = network.publish_content(3_000_000)
    mirror.run_sync()
    url = mirror.address.replace("127.0.0.1", "localhost")  # With SSL_CERT_FILE, libcurl matches only names.
    assert target.run_fetch(network, content, [url], tmp_path / "output")["mirror_bytes"] == 3_000_000
    assert (tmp_path / "output").read_bytes() == content.path.read_bytes()


def test_fetch_locks_its_output_and_resumes_after_a_kill(target, network, router, tmp_path):
    content, output_path = network.publish_content(12_000_000), tmp_path / "output"
    relay = network.start_relay(router, byte_limit=8_000_000)
    fetch = target.start_fetch(network, content, [relay], output_path)
    wait_until(relay.is_blocked, "the relay to reach its limit")
    staging_path = tmp_path / "output.rankcast-part"
    wait_until(lambda: len(staging_path.read_bytes().replace(b"\0", b"")) > 1_000_000, "staged data")
    report = target.run_fetch(network, content, [router], output_path, expected_code=6)
    assert "another fetch is writing" in report["error"]
    fetch.kill()
    assert target.run_fetch(network, content, [router], output_path)["resumed_bytes"] > 0
    assert output_path.read_bytes() == content.path.read_bytes()


def test_tree_update_over_lossy_links_keeps_the_files_of_the_user(target, network, lossy_links, tmp_path):
    assets = os.urandom(4_000_000)
    common_files = {"/".join(["long" * 25] * 3): b"deep", "maps/星.map": b"map", "empty": b"",
                    "listed.sav": b"0"}
    first_files = common_files | {"bin/game": b"1", "assets.pak": assets, "dropped.pak": b"pak",
                                  "dropped.sav": b"0", "Music/Theme.ogg": b"theme", "entry": b"file"}
    second_files = common_files | {"bin/game": b"2", "assets.pak": b"inserted" + assets, "added": b"new",
                                   "music/theme.ogg": b"theme", "entry/nested": b"file"}
    first = publish_files(network, "/game/1", first_files)
    second = publish_files(network, "/game/2", second_files, "--base", first.name)
    output_path = tmp_path / "game"
    target.run_fetch(network, first, lossy_links, output_path)
    assert read_files(output_path) == first_files

    names_in_the_way = ["listed.sav", "ADDED" if target.is_windows else "added"]
    for name in ["own.sav", "dropped.sav", *names_in_the_way]:
        (output_path / name).write_bytes(SAVE + name.encode())
    report = target.run_fetch(network, second, lossy_links, output_path)
    user_files = {name: SAVE + name.encode() for name in ["own.sav", "dropped.sav"]}
    assert read_files(output_path) == second_files | user_files
    assert ({target.convert_to_host_path(path).read_bytes() for path in report["displaced"]}
            == {SAVE + name.encode() for name in names_in_the_way})
    assert count_received_bytes(report) < len(assets) / 2

    modified_assets = b"inserted" + assets[:-6] + b"damage"
    (output_path / "assets.pak").write_bytes(modified_assets)
    report = target.run_fetch(network, first, lossy_links, output_path)
    assert (sorted(target.convert_to_host_path(path).read_bytes() for path in report["displaced"])
            == sorted([user_files.pop("dropped.sav"), modified_assets]))
    assert read_files(output_path) == first_files | user_files


@restrict_targets("windows-x86_64")
@pytest.mark.parametrize("damages_staged_file", [False, True])
def test_killed_commit_ends_with_one_whole_version(target, network, router, tmp_path, damages_staged_file):
    versions = [{str(index): os.urandom(10) for index in range(300)} for _ in range(2)]
    first, second = (publish_files(network, f"/game/{index}", files) for index, files in enumerate(versions))
    output_path, state_path = tmp_path / "game", tmp_path / "game.rankcast"
    while not (state_path / "commit.removing").exists():  # The kill can come too late.
        target.run_fetch(network, first, [router], output_path)
        fetch = target.start_fetch(network, second, [router], output_path)
        while (output_path / "9").exists() and fetch.is_running():
            pass
        fetch.kill()
        assert "error" not in fetch.read_stdout()
    if damages_staged_file:
        next((state_path / "staging").glob("[0-9a-f]*")).write_bytes(os.urandom(10))
    report = json.loads(target.run_program("bin/rankcast", "recover", output_path, "--json").stdout)
    assert report["action"] == ("rolled_back" if damages_staged_file else "completed")
    assert read_files(output_path) == versions[0 if damages_staged_file else 1]


FILE_HOLDER_SOURCE = r"""
#include <stdio.h>
#include <windows.h>
int main(int argc, char** argv) {
  HANDLE file = CreateFileA(argv[1], GENERIC_READ, FILE_SHARE_READ, NULL, OPEN_EXISTING, 0, NULL);
  puts(file == INVALID_HANDLE_VALUE ? "failed" : "open");
  fflush(stdout);
  Sleep(INFINITE);
}
"""


@restrict_targets("windows-x86_64")
def test_file_that_the_game_holds_open_rolls_the_update_back(target, network, router, tmp_path):
    versions = [{name: os.urandom(10) for name in "abc"} for _ in range(2)]
    first, second = (publish_files(network, f"/game/{index}", files) for index, files in enumerate(versions))
    output_path = tmp_path / "game"
    target.run_fetch(network, first, [router], output_path)
    run_command(target.compiler, "-xc", "-", "-o", tmp_path / "holder.exe", input=FILE_HOLDER_SOURCE)
    holder = network.start_process(*target.command_prefix, tmp_path / "holder.exe", output_path / "b")
    assert "open" in wait_until(holder.read_stdout, "the file to be open")
    report = target.run_fetch(network, second, [router], output_path, expected_code=6)
    assert "cannot rename" in report["error"]
    assert read_files(output_path) == versions[0]
    holder.kill()
    target.run_fetch(network, second, [router], output_path)
    assert read_files(output_path) == versions[1]


@restrict_targets("linux-arm64", "windows-x86_64")
def test_staged_version_is_discarded_or_committed_and_rolled_back(target, network, router, tmp_path):
    data = os.urandom(3_000_000)
    versions = [{"data": data, "old": b"1"}, {"data": b"2" + data, "new": b"2"}]
    first = publish_files(network, "/game/1", versions[0])
    second = publish_files(network, "/game/2", versions[1], "--base", first.name)
    output_path = tmp_path / "game"
    target.run_fetch(network, first, [router], output_path)
    for command, expected_files in zip(("discard", "commit"), versions):
        target.run_fetch(network, second, [router], output_path, "--stage")
        target.run_program("bin/rankcast", command, output_path)
        assert read_files(output_path) == expected_files
    assert target.run_fetch(network, first, [router], output_path)["slices_received"] < 1000
    assert read_files(output_path) == versions[0]


@restrict_targets("windows-x86_64")
def test_version_with_a_symbolic_link_leaves_the_output_unchanged(target, network, router, tmp_path):
    output_path = tmp_path / "game"
    target.run_fetch(network, publish_files(network, "/game/1", {"game": b"1"}), [router], output_path)
    content = publish_files(network, "/game/2", {"game": b"2", "start": "game"})
    report = target.run_fetch(network, content, [router], output_path, expected_code=6)
    assert "does not accept the symbolic link start" in report["error"]
    assert read_files(output_path) == {"game": b"1"}


@restrict_targets("linux-arm64", "windows-x86_64")
def test_launcher_needs_only_the_installed_library(target, network, lossy_links, tmp_path):
    prefix = target.build_directory / "prefix"
    library_path = prefix / ("bin/librankcast.dll" if target.is_windows else "lib/librankcast.so.0")
    headers = run_command("objdump", "--private-headers", library_path).stdout.lower()
    assert set(re.findall(r"(?:dll name:|needed) +([^.]+)", headers)) <= {
        "advapi32", "bcrypt", "iphlpapi", "kernel32", "msvcrt", "user32", "ws2_32",
        "ld-linux-aarch64", "libc", "libgcc_s", "libm", "libstdc++"}
    if target.is_windows:
        assert set(re.findall(r"^\t\[ *\d+\] (\w[^_\s]*)\S*$", headers, re.MULTILINE)) == {"rankcast"}
    run_command("cp", library_path, tmp_path)
    content = network.publish_content(1_000_000)
    system_libraries = ["-static", "-lbcrypt", "-liphlpapi", "-lws2_32"] if target.is_windows else ["-lm"]
    for libraries in ([tmp_path / library_path.name, "-Wl,-rpath,$ORIGIN"],
                      [prefix / "lib/librankcast.a", "-lstdc++", *system_libraries]):
        output_path = network.make_path("output")
        run_command(target.compiler, SOURCE_DIRECTORY / "examples/launcher/launcher.c", f"-I{prefix}/include",
                    *libraries, "-o", tmp_path / "launcher.exe")
        target.run_program(tmp_path / "launcher.exe", content.name, output_path, network.keys.public_key,
                           *(link.address for link in lossy_links))
        assert output_path.read_bytes() == content.path.read_bytes()

"""`rankcast mirror`, and consoles that fetch from its directory through nginx with TLS."""
import hashlib
import json
import os
import re
import shutil
import signal
import time

import pytest

from harness import DIFF_COMMAND, Content, Keys, run_command, run_rankcast, wait_until
from harness.mirror import Mirror
from harness.ports import find_free_address
from harness.processes import BUILD_DIRECTORY, SOURCE_DIRECTORY, has_sanitizer
from harness.restriction import Console, Restriction
from harness.studio import Studio
from test_overflow import FULL_PORT_ARGUMENTS

GENERATION_BYTES = 1 << 18
OBJECT_BYTES = 64 * GENERATION_BYTES

# Like the destructor of a global, its exit handler runs after those that its first fetch has registered.
LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdlib.h>

static char** arguments; /* The name, the mirror and the public key. */

static void fetch_name(void) {
  const char* paths[] = {arguments[2], NULL};
  const char* key_paths[] = {arguments[3], NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.paths = paths;
  options.trusted_key_files = key_paths;
  options.mode = RANKCAST_MODE_MEMORY;
  rankcast_fetch* fetch = NULL;
  if (rankcast_start_fetch(&options, &fetch) != RANKCAST_OK) _Exit(2);
  if (rankcast_wait_for_fetch(fetch, -1) != RANKCAST_OK) _Exit(3);
  rankcast_destroy_fetch(fetch);
}

int main(int argc, char** argv) {
  arguments = argv;
  atexit(fetch_name);
  fetch_name();
}
"""


def copy_mirror(mirror, directives=""):
    copy = Mirror(mirror.network, mirror.certificate_path)
    shutil.copytree(mirror.directory, copy.directory)
    return copy.start_server(directives)


def get_record_path(mirror, name):
    return mirror.directory / "names" / hashlib.sha256(name.encode()).hexdigest()


def install_from_mirror(studio, mirror, version, name=None):
    """Returns the bytes that the mirror has supplied."""
    report = studio.run_fetch(name or version.name, router=mirror)
    studio.assert_installed(version)
    return report["mirror_bytes"]


def wait_for_problem(network, name, mirror, text, **options):
    """Expects that the progress line reports `text`, and that the fetch then fails."""
    fetch = network.start_fetch(Content(name, None), [mirror], **options)
    wait_until(lambda: text in fetch.read_stderr() or not fetch.is_running(), text)
    assert text in fetch.read_stderr()
    fetch.send_signal(signal.SIGINT)
    fetch.wait_for_exit(1)
    return fetch


def test_files_of_all_sizes_arrive_while_the_routers_are_down(network, mirror):
    network.start_origins()
    contents = [network.publish_content(size) for size in (0, 1, GENERATION_BYTES + 1, OBJECT_BYTES + 5)]
    assert mirror.run_sync()["copied_bytes"] == sum(content.path.stat().st_size for content in contents)
    for origin in network.origins:
        origin.kill()
    fetches = [network.start_fetch(content, [find_free_address(), mirror]) for content in contents]
    for fetch in fetches:
        report = fetch.wait_for_success()
        assert report["mirror_bytes"] == report["size_bytes"]
        assert report["paths"][1]["bytes_received"] > report["size_bytes"]
        assert not report["confirmed_by_origins"]


def test_updates_chains_and_rollbacks_use_deltas(network, mirror):
    studio = Studio(network)
    first, second, third = studio.publish_edited_versions(3)
    mirror.run_sync()
    assert install_from_mirror(studio, mirror, first) > 6_000_000
    assert install_from_mirror(studio, mirror, third) < 1_500_000
    studio.change_name("unpublish", third.name)
    studio.change_name("channel", "set", "/game/stable", second.name)
    mirror.run_sync()
    assert install_from_mirror(studio, mirror, second, "/game/stable") < 1_500_000


def test_sync_changes_only_what_differs(network, mirror):
    network.start_origins()
    content = network.publish_content(OBJECT_BYTES + 1000)
    mirror.run_sync()
    times = [path.stat().st_mtime_ns for path in mirror.list_files()]
    report = mirror.run_sync()
    assert (report["records"], report["written_records"], report["copied_bytes"]) == (1, 0, 0)
    assert [path.stat().st_mtime_ns for path in mirror.list_files()] == times
    # This is what a killed run leaves.
    last_object, = mirror.directory.glob("content/*/64")
    last_object.rename(f"{last_object}.new")
    report = mirror.run_sync("--lifetime", 1_000_000)
    assert (report["written_records"], report["copied_bytes"]) == (1, 1000)
    assert len(mirror.list_files()) == len(times)
    network.fetch_content(content, [mirror])
    network.run_unpublish(content)
    mirror.run_sync()
    assert mirror.list_files() == [mirror.directory / "rankcast-mirror"]
    wait_for_problem(network, content.name, mirror, "the mirror has no record of")


def test_version_that_cannot_be_copied_does_not_stop_the_records_of_its_base(network, mirror):
    studio = Studio(network)
    first, = studio.publish_edited_versions(1)
    studio.change_name("channel", "set", "/game/stable", first.name)
    mirror.run_sync()
    record = get_record_path(mirror, "/game/stable").read_bytes()
    second = Content("/game/1", shutil.copytree(first.path, network.make_path("tree")))
    data = bytearray((first.path / "data").read_bytes())
    data[::600] = os.urandom(10_000)
    (second.path / "data").write_bytes(data)
    network.start_publish(second, "--base", first.name).wait_for_exit()
    hotfix = network.publish_content(100, "/game/hotfix")
    # The records and the hotfix fit, but neither the second version nor its rollback delta does.
    mirror.run_sync("--lifetime", 1_000_000, expected_code=6, command_prefix=["prlimit", "--fsize=4000"])
    assert get_record_path(mirror, "/game/stable").read_bytes() != record
    assert not get_record_path(mirror, second.name).exists()
    assert not list(mirror.directory.rglob("*.new"))
    install_from_mirror(studio, mirror, first, "/game/stable")
    network.fetch_content(hotfix, [mirror])


def test_unpublished_base_keeps_only_what_its_successor_needs(network, mirror):
    studio = Studio(network)
    first, second = (Content(f"/game/{number}", network.make_path("tree")) for number in (1, 2))
    first.path.mkdir()
    (first.path / "kept").write_bytes(os.urandom(4_000_000))
    shutil.copytree(first.path, second.path)
    withdrawn = os.urandom(2_000_000)
    (first.path / "withdrawn").write_bytes(withdrawn)
    network.start_publish(first).wait_for_exit()
    network.start_publish(second, "--base", first.name).wait_for_exit()
    mirror.run_sync()
    samples = [withdrawn[offset:offset + 16] for offset in range(1000, len(withdrawn), 50_000)]
    assert any(map(mirror.read_all_bytes().__contains__, samples))
    studio.change_name("unpublish", first.name)
    assert mirror.run_sync()["copied_bytes"] == 0
    assert not any(map(mirror.read_all_bytes().__contains__, samples))
    install_from_mirror(studio, mirror, second)
    network.start_publish(first).wait_for_exit()
    mirror.run_sync()
    shutil.rmtree(studio.output_path.parent)
    install_from_mirror(studio, mirror, first)


def test_embargo_leaves_no_trace_before_its_release(network, mirror):
    studio = Studio(network)
    first, second = studio.publish_edited_versions(2, "--embargo")
    studio.change_name("channel", "set", "/game/next", second.name)
    report = mirror.run_sync()
    assert (report["records"], report["contents"]) == (1, 1)
    report = mirror.run_sync("--embargoed")
    assert report["records"] == 1 and report["copied_bytes"] > 0
    stored_bytes = mirror.read_all_bytes()
    assert b"/game/2" not in stored_bytes and b"/game/next" not in stored_bytes
    install_from_mirror(studio, mirror, first)
    studio.change_name("release", second.name)
    assert mirror.run_sync()["copied_bytes"] == 0
    assert install_from_mirror(studio, mirror, second, "/game/next") < 1_500_000


def test_restricted_prefix_is_encrypted_and_needs_a_token(network, mirror):
    keys = Restriction(network, "/paid")
    network.start_origins(2, *keys.trust_arguments)
    data = bytearray(os.urandom(3_000_000))
    versions = [Content(f"/paid/game/{number}", network.make_path("tree")) for number in (1, 2)]
    secrets = [b"/paid", bytes(data[1000:1016])]
    for version, arguments in zip(versions, ([], ["--base", versions[0].name])):
        data[5000::20_000] = os.urandom(150)
        version.path.mkdir()
        (version.path / "data").write_bytes(data)
        content_id = keys.publish_content(version, *arguments)
        secrets += [content_id, content_id.hex().encode(),
                    get_record_path(mirror, version.name).name.encode()]
    keys.change_name("channel", "set", "/paid/stable", versions[1].name)
    assert mirror.run_sync(*keys.trust_arguments)["contents"] == 0
    mirror.run_sync(*keys.trust_arguments, "--issuer-key", keys.private_key, expected_code=2)
    assert mirror.run_sync(*keys.trust_arguments, "--issuer-key", keys.issuer_key)["records"] >= 3
    assert not any(map(mirror.read_all_bytes().__contains__, secrets))
    output_path = network.make_path("console") / "game"

    def run_fetch(name, *arguments, expected_code=0):
        fetch = network.start_fetch(Content(name, None), [mirror], *arguments, keys=keys,
                                    output_path=output_path)
        fetch.wait_for_exit(expected_code)
        return json.loads(fetch.read_stdout())

    run_fetch(versions[0].name, expected_code=8)
    for prefix, name in ("/paid/game/2", versions[0].name), ("/paid/stable", "/paid/stable"):
        assert "valid only for" in run_fetch(name, *Console(keys, prefix).arguments, expected_code=8)["error"]
    console = Console(keys)
    for version, name, max_bytes in [(versions[0], versions[0].name, 3.2e6),
                                     (versions[1], "/paid/stable", 1e6),
                                     (versions[0], versions[0].name, 1e6)]:
        assert run_fetch(name, *console.arguments)["mirror_bytes"] < max_bytes
        run_command(*DIFF_COMMAND, version.path, output_path)


@pytest.mark.parametrize("name", ["/game/stable", "/game/file"])
def test_stale_mirror_cannot_return_a_console_to_an_earlier_version(network, mirror, name):
    network.start_origins()
    output_path = network.make_path("console") / "output"

    def publish_version():
        content = network.publish_content(1000, None if name == "/game/stable" else name)
        if content.name != name:
            network.change_name("channel", "set", name, content.name)
        mirror.run_sync()
        return Content(name, content.path)

    first = publish_version()
    stale_mirror = copy_mirror(mirror)
    if name == "/game/file":
        network.run_unpublish(first)
    second = publish_version()
    network.fetch_content(second, [mirror], output_path=output_path)
    wait_for_problem(network, name, stale_mirror, "but this client has seen version", output_path=output_path)
    assert output_path.read_bytes() == second.path.read_bytes()
    network.fetch_content(second, [stale_mirror, mirror], output_path=output_path)


def test_expired_foreign_and_misplaced_records_are_refused(network, mirror):
    network.start_origins()
    expired, damaged, replaced, other = (network.publish_content(1000) for _ in range(4))
    mirror.run_sync("--lifetime", 0.001)
    expired_record = get_record_path(mirror, expired.name).read_bytes()
    mirror.run_sync()
    time.sleep(0.001)
    get_record_path(mirror, expired.name).write_bytes(expired_record)
    record = bytearray(get_record_path(mirror, damaged.name).read_bytes())
    record[2] ^= 1  # It extends the lifetime.
    get_record_path(mirror, damaged.name).write_bytes(record)
    shutil.copy(get_record_path(mirror, other.name), get_record_path(mirror, replaced.name))
    foreign_keys = Keys(network.make_path("keys"))
    fetches = [(network.start_fetch(content, [mirror], keys=keys), text) for content, keys, text in [
        (expired, None, "expired at"), (damaged, None, "no publisher of the trusted network has signed"),
        (replaced, None, "is malformed"), (other, foreign_keys, "no publisher of the trusted network")]]
    for fetch, text in fetches:
        wait_until(lambda: text in fetch.read_stderr(), text)
    assert mirror.run_sync()["written_records"] == 3
    for fetch, _ in fetches[:3]:
        fetch.wait_for_success()
    assert not fetches[3][0].output_path.exists()


def test_wrong_truncated_and_incomplete_mirrors_cost_only_time(network, mirror):
    network.start_origins()
    content = network.publish_content(3_000_000)
    mirror.run_sync()
    faults = {"does not match its signed hash": lambda path: path.write_bytes(os.urandom(3_000_000)),
              "truncated": lambda path: os.truncate(path, 0), "HTTP status 404": os.unlink}
    faulty_mirrors = [copy_mirror(mirror) for _ in faults]
    for faulty_mirror, apply_fault in zip(faulty_mirrors, faults.values()):
        apply_fault(*faulty_mirror.directory.glob("content/*/0"))
    fetch = network.start_fetch(content, faulty_mirrors)
    wait_until(lambda: all(map(fetch.read_stderr().__contains__, faults)), "the problem of each mirror")
    fetch.kill()
    assert not fetch.output_path.exists()
    assert network.fetch_content(content, [*faulty_mirrors, mirror])["mirror_bytes"] == 3_000_000


def test_mirror_that_ignores_ranges_supplies_a_tree(network, mirror):
    studio = Studio(network)
    first, second = studio.publish_two_trees()
    mirror.run_sync()
    mirror.start_server("max_ranges 0;")
    for version in first, second:
        install_from_mirror(studio, mirror, version)
    assert '" 206 ' not in mirror.log_path.read_text()


def test_fetch_moves_from_a_failed_router_to_the_mirror_and_back(network, mirror):
    network.start_origins()
    router = network.start_router()
    content = network.publish_content(6_000_000)
    mirror.run_sync()
    last_object, = mirror.directory.glob("content/*/0")
    os.truncate(last_object, 5_000_000)
    router.kill()
    fetch = network.start_fetch(content, [router, mirror])
    wait_until(lambda: re.search(r"5\.0 MB of 6\.0 MB.*truncated", fetch.read_stderr()),
               "the mirror to fail after its last whole generation")
    router.restart()
    assert fetch.wait_for_success()["mirror_bytes"] == 5_000_000 // GENERATION_BYTES * GENERATION_BYTES


def test_console_that_would_wait_too_long_uses_the_mirror(network, mirror):
    network.start_origins()
    router = network.start_router(*FULL_PORT_ARGUMENTS)
    content = network.publish_content(30_000_000)
    mirror.run_sync("--max-wait", 1)
    for _ in range(8):
        network.start_fetch(content, [router, mirror], "--rate-limit", "8Mbit/s")
    wait_until(lambda: "/content/" in mirror.log_path.read_text(), "a request for content")


def test_router_counts_the_bytes_from_a_mirror(network, mirror):
    network.start_origins()
    content = network.publish_content(20_000_000)
    router = network.start_router()  # It is ready only with the name in its catalog.
    mirror.run_sync()
    wait_until(router.is_ready, "the router to be ready")
    for origin in network.origins:
        origin.terminate()
    network.start_fetch(content, [router, mirror], "--rate-limit", "2Mbit/s")
    wait_until(lambda: router.get_metric("rankcast_console_downloaded_bytes_total", source="mirrors"),
               "a report of bytes from the mirror")
    assert router.get_metric("rankcast_name_downloaded_bytes_total", name=content.name, source="mirrors") > 0
    assert router.get_metric("rankcast_console_downloaded_bytes_total", source="routers") == 0


def test_budget_and_unknown_certificate_stop_a_mirror(network, mirror, monkeypatch):
    network.start_origins()
    content = network.publish_content(3_000_000)
    mirror.run_sync()
    wait_for_problem(network, content.name, f"{mirror.address},budget=1MB", "budget is exhausted")

    def count_sent_bytes():
        return sum(int(line.split()[9]) for line in mirror.log_path.read_text().split("\n")[:-1])

    wait_until(lambda: count_sent_bytes() > 500_000, "nginx to log its responses")
    assert count_sent_bytes() < 1e6
    monkeypatch.delenv("SSL_CERT_FILE")
    wait_for_problem(network, content.name, mirror, "certificate")


def test_proxy_variables_apply(network, mirror, monkeypatch):
    network.start_origins()
    content = network.publish_content(1000)
    mirror.run_sync()
    proxy_address = find_free_address()
    monkeypatch.setenv("https_proxy", f"http://{proxy_address}\r")
    wait_for_problem(network, content.name, mirror, f"port {proxy_address.partition(':')[2]}")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    network.fetch_content(content, [mirror])
    monkeypatch.setenv("no_proxy", "other.test, *\r")
    network.fetch_content(content, [mirror])


def test_mirror_works_while_the_launcher_exits(network, mirror):
    if has_sanitizer():
        pytest.skip("the launcher is compiled without the sanitizer")
    network.start_origins()
    content = network.publish_content(1000)
    mirror.run_sync()
    launcher, library_directory = network.make_path("launcher"), BUILD_DIRECTORY / "lib"
    run_command("cc", "-xc", "-", "-o", launcher, f"-I{SOURCE_DIRECTORY}/include", f"-L{library_directory}",
                f"-Wl,-rpath,{library_directory}", "-lrankcast", input=LAUNCHER_SOURCE)
    run_command(launcher, content.name, mirror.address, network.keys.public_key)


def test_sync_refuses_foreign_directories_and_keys(network, mirror):
    network.start_origins()
    assert "DIRECTORY is empty" in run_rankcast(
        "mirror", "", "--origin", network.origins[0].address, "--network-key", network.keys.network_key,
        "--trust", network.keys.public_key, expected_code=2).stderr
    (mirror.directory / "content").mkdir(parents=True)
    (mirror.directory / "content/index.html").touch()
    assert "is not a mirror" in mirror.run_sync(expected_code=2)["error"]
    assert (mirror.directory / "content/index.html").exists()
    result = run_rankcast("mirror", network.make_path("mirror"), "--origin", network.origins[0].address,
                          "--network-key", network.keys.network_key, "--json", "--trust",
                          Keys(network.make_path("keys")).public_key, expected_code=5)
    assert "--trust lacks the public key" in json.loads(result.stdout)["error"]


def test_router_without_the_key_does_not_overrule_the_mirror(network, mirror):
    network.start_origins()
    content = network.publish_content(1000)
    mirror.run_sync()
    other_keys = Keys(network.make_path("keys"))
    other_keys.network_key = network.keys.network_key
    router = network.start_router(keys=other_keys)
    network.start_fetch(content, [router]).wait_for_exit(5)
    assert network.start_fetch(content, [router, mirror]).wait_for_success()["mirror_bytes"] > 0

"""rankcast fetch: output, resume, errors and progress."""
import json
import os
import pty
import re
import shutil
import signal
import stat

import pytest

from harness import RANKCAST, SOURCE_DIRECTORY, Keys, run_rankcast, wait_until

GENERATION_BYTES = 256 * 1024
SIZE_BYTES = 24 * GENERATION_BYTES
STAGING_FILES = ["output.rankcast-part"]
STAGING_FIXTURE = SOURCE_DIRECTORY / "tests/client/fixtures/staging-v1"


@pytest.fixture
def router(network):
    network.start_origins()
    return network.start_router()


@pytest.fixture
def content(network, router):
    return network.publish_content(SIZE_BYTES)


def list_output_directory(fetch):
    return sorted(os.listdir(fetch.output_path.parent))


def count_staged_bytes(fetch):
    """Returns the size of the staged generations that equal the published ones."""
    path = fetch.output_path.with_name(STAGING_FILES[0])
    staged, expected = path.read_bytes() if path.exists() else b"", fetch.content.path.read_bytes()
    return sum(GENERATION_BYTES for offset in range(0, len(staged), GENERATION_BYTES)
               if staged[offset:offset + GENERATION_BYTES] == expected[offset:offset + GENERATION_BYTES])


def start_stalled_fetch(network, router, content, *arguments, **options):
    """Returns a fetch that has staged part of the content, and the relay that blocks it."""
    relay = network.start_relay(router, byte_limit=0.9 * SIZE_BYTES)
    fetch = network.start_fetch(content, [relay], *arguments, **options)
    wait_until(lambda: relay.is_blocked() and count_staged_bytes(fetch), "a partly staged fetch")
    return fetch, relay


def make_fetch_arguments(network, router, content):
    return ["fetch", content.name, "--via", router.address, "--trust", network.keys.public_key]


def test_resume_after_kill_refetches_only_missing_generations(network, router, content):
    fetch, _ = start_stalled_fetch(network, router, content)
    fetch.kill()
    assert list_output_directory(fetch) == STAGING_FILES
    with fetch.output_path.with_name(STAGING_FILES[0]).open("r+b") as staged_file:
        staged_file.write(b"damaged by a power loss")
    staged_bytes = count_staged_bytes(fetch)

    report = network.fetch_content(content, [router], output_path=fetch.output_path)
    assert report["resumed_bytes"] == staged_bytes
    missing_slice_count = (SIZE_BYTES - staged_bytes) // GENERATION_BYTES * 32 * 7
    hash_page_slice_count = 2  # The scan and the verification can each request the page.
    innovative_count = report["slices_received"] - report["slices_non_innovative"]
    assert innovative_count <= missing_slice_count + hash_page_slice_count
    assert list_output_directory(fetch) == ["output"]


def test_existing_output_is_kept_only_if_it_is_the_content(network, router, content):
    output_path = shutil.copyfile(content.path, network.directory / "output")
    report = network.fetch_content(content, [router], output_path=output_path)
    assert (report["resumed_bytes"], report["slices_received"]) == (SIZE_BYTES, 0)

    data = content.path.read_bytes()
    output_path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    report = network.fetch_content(content, [router], output_path=output_path)
    assert report["resumed_bytes"] == SIZE_BYTES - GENERATION_BYTES


def test_staging_of_format_version_1_is_resumed(network, router):
    content = network.create_content(0, "/fixture/patch")
    content.path.write_bytes(bytes(range(251)) * 2500)
    network.start_publish(content).wait_for_exit()
    directory = shutil.copytree(STAGING_FIXTURE, network.make_path("fetch"))
    report = network.fetch_content(content, [router], output_path=directory / "output")
    assert report["resumed_bytes"] == GENERATION_BYTES


def test_staging_of_other_content_is_replaced(network, router):
    content = network.publish_content(1000, "/fixture/patch")
    directory = shutil.copytree(STAGING_FIXTURE, network.make_path("fetch"))
    assert network.fetch_content(content, [router], output_path=directory / "output")["resumed_bytes"] == 0
    assert os.listdir(directory) == ["output"]


def test_timeout_keeps_existing_output_until_a_fetch_succeeds(network, router, content):
    output_path = network.directory / "output"
    output_path.write_text("previous release")
    fetch, relay = start_stalled_fetch(network, router, content, "--timeout", 3, output_path=output_path)
    fetch.wait_for_exit(3)
    assert f"via {relay.address}: no response" in fetch.read_stderr()
    assert "run the same command to resume" in fetch.read_stderr()
    assert json.loads(fetch.read_stdout()).keys() == {"error", "exit_code"}
    assert output_path.read_text() == "previous release"
    assert network.fetch_content(content, [router], output_path=output_path)["resumed_bytes"] > 0


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_cancels_and_keeps_staging(network, router, content, signal_number):
    fetch, _ = start_stalled_fetch(network, router, content)
    fetch.send_signal(signal_number)
    fetch.wait_for_exit(1)
    assert "cancelled" in fetch.read_stderr()
    assert list_output_directory(fetch) == STAGING_FILES


def test_second_fetch_to_one_output_fails_and_the_first_completes(network, router, content):
    first, relay = start_stalled_fetch(network, router, content)
    second = network.start_fetch(content, [router], output_path=first.output_path)
    second.wait_for_exit(6)
    assert "another fetch is writing" in second.read_stderr()
    relay.remove_limit()
    first.wait_for_success()


def test_fetch_does_not_install_the_staging_file_of_another_fetch(network, router, content):
    first, first_relay = start_stalled_fetch(network, router, content)
    for name in STAGING_FILES:
        first.output_path.with_name(name).unlink()
    second, second_relay = start_stalled_fetch(network, router, content, output_path=first.output_path)
    first_relay.remove_limit()
    first.wait_for_exit(6)
    assert list_output_directory(first) == STAGING_FILES
    second_relay.remove_limit()
    second.wait_for_success()


def test_unwritable_outputs_are_refused_and_unchanged(network, router, content):
    pipe_path = network.directory / "pipe"
    os.mkfifo(pipe_path)
    for path in [pipe_path, network.directory, network.directory / "missing/output", content.path / "output"]:
        result = run_rankcast(*make_fetch_arguments(network, router, content), "-o", path, expected_code=6)
        assert str(path) in result.stderr
    assert stat.S_ISFIFO(pipe_path.stat().st_mode)


def test_default_output_long_file_name_and_symbolic_link(network, router, content):
    directory = network.make_path("fetch")
    directory.mkdir()
    result = run_rankcast(*make_fetch_arguments(network, router, content), cwd=directory)
    assert result.stdout.startswith(f"fetched {content.name} to {content.path.name}: 6.3 MB in ")
    assert (directory / content.path.name).read_bytes() == content.path.read_bytes()

    target_path = directory / ("x" * 255)
    target_path.write_text("previous release")
    (directory / "link").symlink_to(target_path)
    network.fetch_content(content, [router], output_path=directory / "link")
    assert (directory / "link").is_symlink()


def test_failures_before_any_data_leave_no_file(network, router, content):
    dead_relay = network.start_relay(router, byte_limit=0)
    fetches = [(2, network.start_fetch(content, [f"{router.address},interface=missing0"])),
               (2, network.start_fetch(content, [router], "--rate-limit", "fast")),
               (2, network.start_fetch(content, [router], "--window-limit", "1kB")),
               (3, network.start_fetch(content, [dead_relay], "--timeout", 0.5)),
               (3, network.start_fetch(content, [dead_relay], "--deadline", 0.5)),
               (4, network.start_fetch(network.create_content(1), [router])),
               (5, network.start_fetch(content, [router], keys=Keys(network.make_path("keys"))))]
    for expected_code, fetch in fetches:
        fetch.wait_for_exit(expected_code)
        assert list_output_directory(fetch) == []


@pytest.mark.parametrize("timeout_text", ["5min", "0", "nan", "1e999"])
def test_invalid_timeout_error_names_the_unit_and_the_value(timeout_text):
    result = run_rankcast("fetch", "/name", "--timeout", timeout_text, expected_code=2)
    assert re.search(f'--timeout: expected a number of seconds .*, found "{timeout_text}"', result.stderr)


def test_quiet_prints_nothing(network, router, content):
    result = run_rankcast(*make_fetch_arguments(network, router, content), "--quiet", "--rate-limit=50Mbit/s",
                          "--output", network.directory / "output")
    assert (result.stdout, result.stderr) == ("", "")


def test_plain_progress_names_the_reason_of_a_stall(network, router, content):
    fetch, relay = start_stalled_fetch(network, router, content)
    wait_until(lambda: f"{relay.address}: no response" in fetch.read_stderr(), "the reason of the stall")
    assert "\x1b" not in fetch.read_stderr()


def test_terminal_progress_shows_path_rates_and_remaining_time(network, router, content):
    controller, terminal = pty.openpty()
    network.callback(os.close, terminal)
    os.set_blocking(controller, False)
    screen = network.enter_context(open(controller, "rb", buffering=0))
    network.start_process(
        "sh", "-c", 'stty -F "$0" cols 200 && TERM=xterm exec "$@" 2>"$0"', os.ttyname(terminal), RANKCAST,
        *make_fetch_arguments(network, router, content), "--via", f"localhost:{router.port}",
        "--rate-limit=5Mbit/s", "--output", network.directory / "output")
    expected = rf"\r.*%.* left[\s\S]*localhost:{router.port}: [\d.]+".encode()
    wait_until(lambda: re.search(expected, screen.read() or b""), "a progress bar")

"""Every failure, also one that the environment causes, gives an error message and an exit code."""
import json
import os
import subprocess

import pytest
from harness import RANKCAST, SOURCE_DIRECTORY, TIMEOUT_S, run_command, run_rankcast, wait_until
from harness.processes import has_sanitizer

TESTBED = RANKCAST.with_name("rankcast-testbed")
SCENARIO_PATH = SOURCE_DIRECTORY / "scenarios" / "example.toml"

skip_with_sanitizer = pytest.mark.skipif(has_sanitizer(), reason="a sanitizer needs more than the limit")


def run_in_shell(setup, *arguments, expected_code, **options):
    """Runs the shell commands `setup`, and then `arguments`."""
    return run_command("bash", "-c", f'{setup}; exec "$@"', "bash", *arguments, expected_code=expected_code,
                       **options)


def expect_json_error(result, expected_text):
    report = json.loads(result.stdout)
    assert report["exit_code"] == result.returncode
    assert expected_text in report["error"]
    assert f"error: {report['error']}\n" in result.stderr
    return report


@pytest.mark.parametrize("command", ["fetch", "publish", "unpublish", "purge", "list", "info", "verify",
                                     "prefetch", "status", "cluster", "unknown-command"])
def test_argument_error_prints_one_json_object(command):
    expect_json_error(run_rankcast(command, "--timeout", "x", "--json", expected_code=2), "--help")


def test_failure_keeps_the_fields_of_its_result(network):
    origin, _ = network.start_origins()
    path = network.directory / os.fsdecode(b"invalid-\xff")
    path.write_text("other")
    result = run_rankcast("verify", path, network.publish_content(1000).name, "--via", origin.address,
                          "--trust", network.keys.public_key, "--json", expected_code=7)
    assert expect_json_error(result, "invalid-\ufffd differs")["matches"] is False
    origin.terminate()
    result = run_rankcast("purge", "--origin", origin.address, "--network-key", network.keys.network_key,
                          "--timeout", 0.1, "--json", expected_code=3)
    assert len(expect_json_error(result, origin.address)["origins"]) == 1


@pytest.mark.parametrize("program", [RANKCAST, TESTBED], ids=lambda path: path.name)
def test_unwritable_stdout_is_an_io_error(program):
    for setup in ["exec >&-", "exec >/dev/full"]:
        assert "cannot write to stdout" in run_in_shell(setup, program, "--help", expected_code=6).stderr
    run_in_shell("exec >&- 2>&-", program, "--help", expected_code=6)
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with os.fdopen(write_descriptor, "w") as pipe:
        assert subprocess.run([program, "--help"], stdout=pipe, timeout=TIMEOUT_S).returncode == 6


def test_daemon_with_closed_standard_descriptors_serves(network):
    origin, _ = network.start_origins()
    origin.terminate()
    process = network.start_process("bash", "-c", 'exec "$@" <&- >&- 2>&-', "bash", *origin.arguments)
    network.fetch_content(network.publish_content(1000), [origin])
    assert {os.readlink(f"/proc/{process.popen.pid}/fd/{number}") for number in range(3)} == {"/dev/null"}


@skip_with_sanitizer
@pytest.mark.parametrize("setup, expected_code, expected_text", [
    ("ulimit -n 4", 1, "ulimit -n"), ("ulimit -v 120000", 1, "-v"), ("ulimit -f 10", 6, "File too large"),
    ('rmdir "$PWD"', 6, "No such file or directory"),
])
def test_fetch_names_the_limit_that_stops_it(network, setup, expected_code, expected_text):
    origin, _ = network.start_origins()
    directory = network.make_path("directory")
    directory.mkdir()
    result = run_in_shell(setup, RANKCAST, "fetch", network.publish_content(1_000_000).name, "--json",
                          "--via", origin.address, "--trust", network.keys.public_key, cwd=directory,
                          expected_code=expected_code)
    expect_json_error(result, expected_text)


@skip_with_sanitizer
def test_worker_without_memory_ends_the_router_with_an_error(network):
    network.start_origins()
    router = network.start_router()
    router.terminate()
    # Neither a slab of buffers nor a malloc arena fits. An arena could leave no room for a later thread.
    router.arguments[:0] = ["prlimit", "--as=60000000", "--stack=1000000"]
    router.restart()
    network.start_fetch(network.publish_content(1_000_000), [router])
    router.wait_for_exit(1)
    assert "error: out of memory" in router.read_stderr()


@skip_with_sanitizer
@pytest.mark.parametrize("command", ["simulate", "run"])
def test_testbed_ends_if_only_some_threads_start(command):
    result = run_in_shell("ulimit -s 1000000 -v 2800000", TESTBED, command, SCENARIO_PATH, "--threads", 4,
                          expected_code=1)
    assert "cannot start a thread" in result.stderr


def test_openssl_without_algorithms_is_an_error(network):
    config_path = network.make_path("openssl")
    config_path.write_text("openssl_conf = a\n[a]\nproviders = b\n[b]\nnull = c\n[c]\nactivate = 1\n")
    origin, _ = network.start_origins()
    for arguments in [["keygen", network.make_path("keys")],
                      ["purge", "--origin", origin.address, "--network-key", network.keys.network_key]]:
        result = run_rankcast(*arguments, env={**os.environ, "OPENSSL_CONF": config_path}, expected_code=1)
        assert "OPENSSL_CONF" in result.stderr


def test_cluster_names_an_unusable_temporary_directory(tmp_path):
    result = run_rankcast("cluster", "--json", env={**os.environ, "TMPDIR": str(tmp_path / "missing")},
                          expected_code=1)
    expect_json_error(result, "TMPDIR")


@skip_with_sanitizer
def test_local_network_runs_without_proc_and_with_an_invalid_locale(network):
    cluster = network.start_process(
        "unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && LC_ALL=invalid exec "$@"', "sh",
        RANKCAST, "cluster", "--json", namespace=network.create_namespace())
    assert len(json.loads(wait_until(cluster.read_stdout, "the list of nodes"))["routers"]) == 2
    cluster.terminate()

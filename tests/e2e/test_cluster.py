"""`keygen` and `cluster`."""
import filecmp
import json
import os
import signal
from pathlib import Path

import pytest
from harness import RANKCAST, Keys, is_process_running, run_command, run_rankcast, wait_until

from tests.promises.witnesses import list_witnesses, remove_witnesses


def start_cluster(network, *arguments):
    network.callback(lambda: remove_witnesses(network.directory.glob("*/origin-?")))
    cluster = network.start_process("env", f"TMPDIR={network.directory}", RANKCAST, "cluster", *arguments)
    wait_until(lambda: cluster.read_stdout() or not cluster.is_running(), "the cluster to start")
    return cluster


def test_keygen_writes_standard_pem_and_secret_files_with_mode_0600(tmp_path):
    run_rankcast("keygen", tmp_path, umask=0)
    modes = {path.name: path.stat().st_mode & 0o777 for path in tmp_path.iterdir()}
    assert modes == {"publisher.key": 0o600, "publisher.pub": 0o644, "network.key": 0o600}
    public_key = run_command("openssl", "pkey", "-pubout", "-in", tmp_path / "publisher.key").stdout
    network_key = run_rankcast("export-key", "--network-key", tmp_path / "network.key").stdout
    assert f"{public_key}Default network key:\n{network_key}" == (tmp_path / "publisher.pub").read_text()
    assert run_command("openssl", "pkey", "-pubin", "-in", tmp_path / "publisher.pub").stdout == public_key


def test_keygen_adds_a_publisher_key_to_an_existing_network(tmp_path):
    option = ["--network-key", Keys(tmp_path / "first").network_key]
    run_rankcast("keygen", tmp_path / "second", *option)
    assert {path.name for path in (tmp_path / "second").iterdir()} == {"publisher.key", "publisher.pub"}
    network_key = run_rankcast("export-key", *option).stdout
    assert (tmp_path / "second/publisher.pub").read_text().endswith(network_key)


def test_keygen_changes_nothing_if_one_file_exists(tmp_path):
    keys = Keys(tmp_path)
    keys.private_key.unlink()
    keys.public_key.unlink()
    expected_files = {keys.network_key: keys.network_key.read_text()}
    assert "network.key: File exists" in run_rankcast("keygen", tmp_path, expected_code=6).stderr
    assert {path: path.read_text() for path in tmp_path.iterdir()} == expected_files


def test_printed_commands_work_in_a_shell_also_after_a_restart(network):
    directory = network.directory / "the user's $HOME"
    for _ in range(2):
        cluster = start_cluster(network, "--origins", 3, "--routers", 1, "--directory", directory)
        for line in cluster.read_stdout().splitlines():
            if str(RANKCAST) in line:
                run_command("sh", "-c", line)
        assert filecmp.cmp(directory / "sample.bin", directory / "fetched.bin", shallow=False)
        (directory / "fetched.bin").unlink()
        cluster.terminate()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_cluster_stops_every_node_when_it_exits(network, signal_number):
    cluster = start_cluster(network, "--json")
    description = json.loads(cluster.read_stdout())
    process_ids = [node["pid"] for node in description["origins"] + description["routers"]]
    assert sum(map(is_process_running, process_ids)) == 4
    cluster.send_signal(signal_number)
    wait_until(lambda: not any(map(is_process_running, process_ids)), "all nodes to exit")
    if signal_number != signal.SIGKILL:
        cluster.wait_for_exit()
        assert not Path(description["directory"]).exists()


def test_cluster_removes_the_witnesses_of_its_temporary_stores(network):
    cluster = start_cluster(network)
    store_directories = list(network.directory.glob("*/origin-?"))
    wait_until(lambda: len(list_witnesses(store_directories)) == 2, "a witness of each origin")
    cluster.terminate()
    assert not list_witnesses(store_directories)


def test_cluster_continues_without_a_killed_router(network):
    cluster = start_cluster(network, "--json")
    description = json.loads(cluster.read_stdout())
    os.kill(description["routers"][0]["pid"], signal.SIGKILL)
    wait_until(lambda: "router-1 has exited" in cluster.read_stderr(), "a warning")
    run_command("sh", "-c", f"{description['publish_command']} && {description['fetch_command']}")

"""Estimates, deferred commits, and preloads on a small disk."""
import json
import os

import pytest

from harness import DIFF_COMMAND, Content, run_command, run_rankcast
from test_installation import SAVE, publish_files, read_files, run_fetch
from test_trees import count_received_bytes, create_mount_namespace, publish_version


@pytest.fixture
def router(network):
    network.start_origins()
    return network.start_router()


def publish_data(network, kind):
    content = publish_files(network, "/game/1", {"data": os.urandom(300_000)})
    if kind != "directory":
        content = Content("/file/1", content.path / "data")
        publish_version(network, content, *(["--compression-level", 1] if kind == "compressed" else []))
    return content


def test_update_is_estimated_staged_and_committed_offline(network, router, tmp_path):
    old_files = {"bin/game": os.urandom(4_000_000), "kept": os.urandom(2_000_000), "old": b"old"}
    new_files = {"bin/game": old_files["bin/game"] + os.urandom(1_000_000), "kept": old_files["kept"]}
    first = publish_files(network, "/game/1", old_files)
    second = publish_files(network, "/game/2", new_files, "--base", first.name)
    output_path = tmp_path / "game"
    assert run_fetch(network, first, router, output_path, "--estimate")["download_bytes"] >= 6_000_000
    assert not list(tmp_path.glob("game*"))
    assert run_fetch(network, first, router, output_path, "--stage")["confirmed_by_origins"]
    assert not output_path.exists()
    run_rankcast("commit", output_path)

    estimate = run_fetch(network, second, router, output_path, "--estimate")
    assert 1_000_000 <= estimate["download_bytes"] < 1_600_000
    assert 5_000_000 <= estimate["disk_bytes"] < 5_010_000
    report = run_fetch(network, second, router, output_path, "--stage")
    assert count_received_bytes(report) >= estimate["download_bytes"]
    assert read_files(output_path) == old_files
    router.kill()
    (output_path / "slot1.sav").write_bytes(SAVE)
    assert json.loads(run_rankcast("recover", output_path, "--json").stdout)["action"] == "none"
    run_rankcast("commit", output_path)
    assert read_files(output_path) == new_files | {"slot1.sav": SAVE}
    run_rankcast("commit", output_path, expected_code=4)


@pytest.mark.parametrize("kind", ["directory", "plain", "compressed"])
def test_commit_refuses_a_bit_flip_that_keeps_the_modification_time(network, router, tmp_path, kind):
    content = publish_data(network, kind)
    output_path = tmp_path / "game"
    run_fetch(network, content, router, output_path, "--stage")
    [path] = tmp_path.glob("game.rankcast/staging/*" if kind == "directory" else "game.rankcast-part")
    status, data = path.stat(), bytearray(path.read_bytes())
    data[1000] ^= 1
    path.write_bytes(data)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    run_rankcast("commit", output_path, expected_code=6)
    assert not output_path.exists()
    for _ in range(2):  # The second fetch finds the output complete.
        run_fetch(network, content, router, output_path, "--stage")
        run_rankcast("commit", output_path)
        run_command(*DIFF_COMMAND, content.path, output_path)


@pytest.mark.parametrize("step", ["--stage", "--preload"])
@pytest.mark.parametrize("kind", ["directory", "plain", "compressed"])
def test_discard_leaves_nothing_to_commit(network, router, tmp_path, kind, step):
    content = publish_data(network, kind)
    output_path = tmp_path / "game"
    run_fetch(network, content, router, output_path, step)
    run_rankcast("discard", output_path)
    assert not list(tmp_path.glob("game*"))
    run_rankcast("commit", output_path, expected_code=4)


@pytest.mark.parametrize("is_compressible", [False, True])
def test_preload_never_blocks_an_installation_that_fits(network, router, tmp_path, is_compressible):
    data = os.urandom(3_000_000) + (bytes if is_compressible else os.urandom)(3_000_000)
    content = publish_files(network, "/game/1", {"data": data}, "--embargo")
    command_prefix, volume_path = create_mount_namespace(network), tmp_path / "volume"
    volume_path.mkdir()
    run_command(*command_prefix, "mount", "-t", "tmpfs", "-o", "size=7500k", "none", volume_path)
    for expected_code, next_size in [(6, "14000k"), (0, "7500k")]:
        run_fetch(network, content, router, volume_path / "game", "--preload", command_prefix=command_prefix,
                  expected_code=expected_code)
        run_command(*command_prefix, "mount", "-o", f"remount,size={next_size}", volume_path)
    origin_options = [text for origin in network.origins for text in ("--origin", origin.address)]
    run_rankcast("release", content.name, *origin_options, "--key", network.keys.private_key,
                 "--network-key", network.keys.network_key)
    run_fetch(network, content, router, volume_path / "game", "--wait", command_prefix=command_prefix)
    run_command(*command_prefix, *DIFF_COMMAND, content.path, volume_path / "game")


def test_fetch_reports_a_record_that_no_origin_has_confirmed(network, router):
    content = network.publish_content(100_000)
    assert network.fetch_content(content, [router])["confirmed_by_origins"]
    for origin in network.origins:
        origin.kill()
    assert not network.fetch_content(content, [router])["confirmed_by_origins"]

"""Directory trees and their updates."""
import hashlib
import json
import os
import shutil

import pytest

from harness import DIFF_COMMAND, PORTABLE_RECORDS_NAME, Content, run_command, run_rankcast, wait_until
from harness.network import Keys

MEGABYTE = 1_000_000


@pytest.fixture
def router(network):
    network.start_origins()
    return network.start_router()


def describe_tree(root):
    def describe_entry(path):
        if path.is_symlink():
            return os.readlink(path)
        if path.is_dir():
            return None
        return hashlib.sha256(path.read_bytes()).digest(), path.stat().st_mode & 0o100
    return {path.relative_to(root): describe_entry(path) for path in root.rglob("*")
            if path.name != PORTABLE_RECORDS_NAME}


def create_tree(network, name):
    root = network.make_path("tree")
    for directory in ("bin", "data/maps", "empty/nested"):
        (root / directory).mkdir(parents=True)
    for path, size_bytes in {"bin/game": 300_000, "data/assets.pak": 6 * MEGABYTE, "data/empty": 0,
                             "data/maps/größe 1.map": 100, "data/maps/old.map": 50_000}.items():
        (root / path).write_bytes(os.urandom(size_bytes))
    (root / "bin/game").chmod(0o755)
    (root / "start").symlink_to("bin/game")
    (root / "dangling").symlink_to("../missing")
    return Content(name, root)


def insert_bytes(path, offset, size_bytes):
    data = path.read_bytes()
    path.write_bytes(data[:offset] + os.urandom(size_bytes) + data[offset:])


def derive_tree(network, base, name):
    root = shutil.copytree(base.path, network.make_path("tree"), symlinks=True)
    insert_bytes(root / "data/assets.pak", MEGABYTE, 1000)
    (root / "data/maps/old.map").unlink(missing_ok=True)
    (root / f"data/maps/{root.name}.map").write_bytes(os.urandom(2000))
    return Content(name, root)


def publish_version(network, content, *arguments, **options):
    publish = network.start_publish(content, *arguments, **options)
    publish.wait_for_exit()
    return json.loads(publish.read_stdout())


def count_received_bytes(report):
    return sum(path["bytes_received"] for path in report["paths"])


def fetch_tree(network, content, router, output_path, unlisted_entries=()):
    """Compares the output with the published tree, and returns the received bytes."""
    fetch = network.start_fetch(content, [router], output_path=output_path)
    fetch.wait_for_exit()
    assert describe_tree(output_path) == describe_tree(content.path) | dict(unlisted_entries)
    return count_received_bytes(json.loads(fetch.read_stdout()))


def verify_output(network, content, router, output_path, expected_code):
    return json.loads(run_rankcast("verify", output_path, content.name, "--via", router.address, "--trust",
                                   network.keys.public_key, "--json", expected_code=expected_code).stdout)


def test_update_and_rollback_reuse_the_output_and_keep_saves(network, router, tmp_path):
    first = create_tree(network, "/game/1")
    second = derive_tree(network, first, "/game/2")
    publish_version(network, first)
    without_deletion = derive_tree(network, first, "/game/without-deletion")
    shutil.copy(first.path / "data/maps/old.map", without_deletion.path / "data/maps")
    assert publish_version(network, without_deletion, "--base", first.name)["stored_bytes"] < MEGABYTE
    report = publish_version(network, second, "--base", first.name)
    assert report["stored_bytes"] < 3 * MEGABYTE  # It packs the two frames around the deleted file anew.
    assert publish_version(network, second, "--base", first.name)["content_id"] == report["content_id"]

    output_path = tmp_path / "console/game"
    fetch_tree(network, first, router, output_path)
    (output_path / "data/maps/save").write_text("level 7")
    saves = describe_tree(output_path).items() - describe_tree(first.path).items()
    assert fetch_tree(network, second, router, output_path, saves) < MEGABYTE
    assert fetch_tree(network, first, router, output_path, saves) < 5 * MEGABYTE
    assert sorted(os.listdir(output_path.parent)) == ["game", "game.rankcast"]


def test_verify_finds_damage_and_fetch_repairs_it(network, router, tmp_path):
    content = create_tree(network, "/game/1")
    publish_version(network, content)
    output_path = shutil.copytree(content.path, tmp_path / "game", symlinks=True)
    assert verify_output(network, content, router, output_path, 0)["matches"]

    with (output_path / "data/assets.pak").open("r+b") as file:
        file.write(bytes(100))
    (output_path / "bin/game").chmod(0o644)
    (output_path / "start").unlink()
    report = verify_output(network, content, router, output_path, 7)
    assert {entry["path"]: entry["reason"] for entry in report["damaged"]} == {
        "bin/game": "wrong mode", "data/assets.pak": "wrong content", "start": "missing"}
    assert fetch_tree(network, content, router, output_path) < 3 * MEGABYTE


def test_mode_change_does_not_affect_other_hard_links(network, router, tmp_path):
    content = create_tree(network, "/game/1")
    shutil.copyfile(content.path / "bin/game", content.path / "data/game")
    publish_version(network, content)
    output_path = shutil.copytree(content.path, tmp_path / "game", symlinks=True)
    (output_path / "data/game").unlink()
    os.link(output_path / "bin/game", output_path / "data/game")
    for path in ("data/assets.pak", "data/empty"):
        (output_path / path).chmod(0o755)
    backup_path = shutil.copytree(output_path, tmp_path / "backup", symlinks=True, copy_function=os.link)
    expected_backup = describe_tree(backup_path)
    assert fetch_tree(network, content, router, output_path) < MEGABYTE
    assert describe_tree(backup_path) == expected_backup


def test_update_does_not_follow_links(network, router, tmp_path):
    outside_path = tmp_path / "outside"
    first = create_tree(network, "/game/1")
    shutil.copytree(first.path / "data", outside_path)
    expected_outside = describe_tree(outside_path)
    second = derive_tree(network, first, "/game/2")
    third = derive_tree(network, first, "/game/3")
    shutil.rmtree(second.path / "data")
    (second.path / "data").symlink_to(outside_path)
    publish_version(network, first)
    publish_version(network, second, "--base", first.name)
    publish_version(network, third, "--base", second.name)
    for content in (first, second, second, third):
        fetch_tree(network, content, router, tmp_path / "game")
        assert describe_tree(outside_path) == expected_outside


@pytest.mark.parametrize("is_compressible", [False, True])
def test_single_file_is_updated_from_a_plain_base(network, router, tmp_path, is_compressible):
    first = network.create_content(3 * MEGABYTE)
    if is_compressible:
        first.path.write_text(first.path.read_bytes().hex())
    second = Content("/file/2", shutil.copy(first.path, network.make_path("content")))
    insert_bytes(second.path, 5000, 1000)
    publish_version(network, first)
    report = publish_version(network, second, "--base", first.name)
    assert report["stored_bytes"] < (4 if is_compressible else 1) * MEGABYTE

    output_path = tmp_path / "console/game.pak"
    network.fetch_content(first, [router], output_path=output_path)
    verify_output(network, second, router, output_path, 7)
    update = network.fetch_content(second, [router], output_path=output_path)
    assert count_received_bytes(update) < MEGABYTE
    assert update["sha256"] == report["sha256"] == hashlib.sha256(second.path.read_bytes()).hexdigest()
    assert os.listdir(output_path.parent) == ["game.pak"]
    verify_output(network, second, router, output_path, 0)
    network.fetch_content(second, [router])


def test_killed_fetch_resumes_and_excludes_a_second_one(network, router, tmp_path):
    content = create_tree(network, "/game/1")
    publish_version(network, content)
    output_path = tmp_path / "game"
    output_path.mkdir()
    fetch = network.start_fetch(content, [f"{router.address},budget=6MB"], output_path=output_path)
    expected_prefix = (content.path / "data/assets.pak").read_bytes()[:1 << 20]
    wait_until(lambda: any(path.read_bytes().startswith(expected_prefix)
                           for path in tmp_path.glob("game.rankcast/staging/*")), "a staged piece")
    second_fetch = network.start_fetch(content, [router], output_path=output_path)
    second_fetch.wait_for_exit(6)
    assert "another fetch" in second_fetch.read_stdout()
    fetch.kill()
    assert not os.listdir(output_path)

    fetch = network.start_fetch(content, [router], output_path=output_path)
    fetch.wait_for_exit()
    assert json.loads(fetch.read_stdout())["resumed_bytes"] >= len(expected_prefix)
    assert describe_tree(output_path) == describe_tree(content.path)


@pytest.mark.parametrize("written_path, expected_code", [("bin/game", 6), ("bin/save", 0)])
def test_concurrent_write_fails_an_update_only_for_a_kept_file(network, router, tmp_path, written_path,
                                                               expected_code):
    content = create_tree(network, "/game/1")
    publish_version(network, content)
    output_path = shutil.copytree(content.path, tmp_path / "game", symlinks=True)
    (output_path / "data/assets.pak").unlink()
    fetch = network.start_fetch(content, [router], "--rate-limit", "12Mbit/s", output_path=output_path)
    wait_until((tmp_path / "game.rankcast/staging").exists, "the end of the scan")
    (output_path / written_path).write_bytes(bytes((content.path / "bin/game").stat().st_size))
    fetch.wait_for_exit(expected_code)
    (output_path / "bin/save").unlink(missing_ok=True)
    assert fetch_tree(network, content, router, output_path) < 3 * MEGABYTE


def create_mount_namespace(network):
    """Returns the prefix of the commands that run in it."""
    command_prefix = [*network.create_namespace().command_prefix, "--mount"]
    command_prefix.remove("--net")
    return command_prefix


def test_mount_point_holds_its_own_staging_and_its_space_is_checked(network, router, tmp_path):
    command_prefix = create_mount_namespace(network)
    content = create_tree(network, "/game/1")
    publish_version(network, content)
    output_path = tmp_path / "game"
    output_path.mkdir()
    run_command(*command_prefix, "mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", output_path)
    fetch = network.start_fetch(content, [router], output_path=output_path, command_prefix=command_prefix)
    fetch.wait_for_exit(6)
    assert "more bytes must be free" in fetch.read_stderr()

    run_command(*command_prefix, "mount", "-o", "remount,size=8m", output_path)
    network.start_fetch(content, [router], output_path=output_path,
                        command_prefix=command_prefix).wait_for_exit()
    run_command(*command_prefix, *DIFF_COMMAND, "--no-dereference", "-x", ".rankcast", content.path,
                output_path)


def test_update_crosses_mount_points_or_fails_before_its_first_change(network, router, tmp_path):
    command_prefix = create_mount_namespace(network)
    first = create_tree(network, "/game/1")
    second = derive_tree(network, first, "/game/2")
    insert_bytes(second.path / "bin/game", 100, 100)
    shutil.rmtree(second.path / "empty")
    publish_version(network, first)
    publish_version(network, second, "--base", first.name)
    output_path = tmp_path / "game"

    def run_script(script):
        run_command(*command_prefix, "sh", "-ec", f'cd "$0"; {script}', output_path)

    def fetch_version(content, expected_content, expected_code=0):
        fetch = network.start_fetch(content, [router], output_path=output_path, command_prefix=command_prefix)
        fetch.wait_for_exit(expected_code)
        run_command(*command_prefix, *DIFF_COMMAND, "--no-dereference", "-x", "empty", expected_content.path,
                    output_path)
        return fetch.read_stderr()

    output_path.mkdir()
    run_script("mkdir bin data empty; mount --bind bin bin; mount -t tmpfs tmpfs empty; "
               "mount -t tmpfs -o size=8m tmpfs data; mkdir data/maps; mount -t tmpfs tmpfs data/maps")
    fetch_version(first, first)
    for script, expected_message in [
            ("true", "more bytes must be free"),
            ("mount -o remount,size=16m data; mount -o remount,ro data/maps", "maps: the directory is not"),
            ("mount -o remount,rw data/maps; mount --bind bin/game bin/game", "game: it is a mount point")]:
        run_script(script)
        assert expected_message in fetch_version(second, first, 6)
    run_script("umount bin/game")
    fetch_version(second, second)
    run_script("test ! -e empty/nested")


def test_obsolete_hard_link_to_a_kept_file_is_removed(network, router, tmp_path):
    first = create_tree(network, "/game/1")
    shutil.copyfile(first.path / "data/maps/old.map", first.path / "data/maps/kept.map")
    second = derive_tree(network, first, "/game/2")
    publish_version(network, first)
    publish_version(network, second, "--base", first.name)
    output_path = tmp_path / "game"
    fetch_tree(network, first, router, output_path)
    (output_path / "data/maps/old.map").unlink()
    os.link(output_path / "data/maps/kept.map", output_path / "data/maps/old.map")
    fetch_tree(network, second, router, output_path)


def test_output_of_the_wrong_kind_is_refused(network, router):
    tree = create_tree(network, "/game/1")
    publish_version(network, tree)
    packed_file = network.create_content(1000)
    publish_version(network, packed_file, "--base", tree.name)
    expected_entries = describe_tree(tree.path)
    for content, output_path in [(tree, packed_file.path), (packed_file, tree.path),
                                 (network.publish_content(1000), tree.path)]:
        network.start_fetch(content, [router], output_path=output_path).wait_for_exit(6)
    assert describe_tree(tree.path) == expected_entries
    assert packed_file.path.stat().st_size == 1000


@pytest.mark.parametrize("path, expected_message", [
    ("data/Assets.PAK", "would collide"), ("data/maps/GRO\u0308SSE 1.map", "would collide"),
    (".rankcast-updating", "does not start with"), ("line\nbreak", "without control characters"),
    ("data/aux.map", "a device on Windows"), ("data/12:30", "has the character :")])
def test_publish_refuses_paths_that_a_client_cannot_install(network, path, expected_message):
    content = create_tree(network, "/game/1")
    (content.path / path).touch()
    publish = network.start_publish(content, origins=network.start_origins())
    publish.wait_for_exit(2)
    assert expected_message in publish.read_stdout()


@pytest.mark.parametrize("program_name, expects_warning", [("Game.EXE", True), ("game", False)])
def test_publish_warns_of_a_link_in_a_windows_version(network, router, program_name, expects_warning):
    content = Content("/game/1", network.make_path("tree"))
    content.path.mkdir()
    (content.path / program_name).write_bytes(b"program")
    (content.path / "start").symlink_to(program_name)
    publish = network.start_publish(content)
    publish.wait_for_exit()
    assert ("start is a symbolic link" in publish.read_stderr()) == expects_warning


def list_aliases(router, content):
    listing = run_rankcast("list", f"{content.name}/.rankcast", "--via", router.address, "--json")
    return json.loads(listing.stdout)["publications"]


def test_refused_publish_removes_only_unused_aliases(network, router, tmp_path):
    first, other = (create_tree(network, name) for name in ("/game/1", "/other"))
    second = derive_tree(network, first, "/game/2")
    first_content_id = publish_version(network, first)["content_id"]
    publish_version(network, other)
    publish_version(network, second, "--base", first.name)
    plain_file = network.publish_content(1000)
    for target, base, expected_ids in [(second, other, [first_content_id]),
                                       (second, first, [first_content_id]), (plain_file, other, [])]:
        network.start_publish(derive_tree(network, base, target.name), "--base", base.name).wait_for_exit(7)
        assert [alias["content_id"] for alias in list_aliases(router, target)] == expected_ids
    network.run_unpublish(first)
    fetch_tree(network, second, router, tmp_path / "game")


def test_unpublished_base_keeps_only_what_a_later_version_reads(network, tmp_path):
    origins = network.start_origins()
    cache_directory = network.make_path("cache")
    router = network.start_router("--disk-cache", cache_directory, "--disk-cache-size", "32MiB")
    first = create_tree(network, "/game/1")
    second = derive_tree(network, first, "/game/2")
    secret = os.urandom(200_000)
    (first.path / "bin/game.pdb").write_bytes(secret)
    publish_version(network, first)
    publish_version(network, second, "--base", first.name)
    fetch_tree(network, first, router, tmp_path / "old")

    def count_secret_copies():
        paths = [cache_directory / "rankcast-cache.data"]
        paths += [path for origin in origins for path in origin.store_directory.glob("content/*.data")]
        return sum(secret[100_000:100_032] in path.read_bytes() for path in paths)

    wait_until(lambda: count_secret_copies() == 3, "the disk write")
    network.run_unpublish(first)
    wait_until(lambda: count_secret_copies() == 0, "the erasure")
    alias, = list_aliases(router, second)
    network.start_fetch(Content(alias["name"], first.path), [router]).wait_for_exit(4)
    run_rankcast("prefetch", second.name, "--router", router.address,
                 "--network-key", network.keys.network_key)
    fetch_tree(network, second, router, tmp_path / "new")
    fetch_tree(network, second, network.start_router(), tmp_path / "cold")
    network.run_unpublish(second)
    assert not os.listdir(origins[0].store_directory / "content")


def test_publish_that_is_killed_during_its_upload_leaves_no_alias(network):
    origins = network.start_origins()
    first = create_tree(network, "/game/1")
    second = derive_tree(network, first, "/game/2")
    (second.path / "data/new.pak").write_bytes(os.urandom(2 * MEGABYTE))
    publish_version(network, first)
    relay = network.start_relay(origins[1], byte_limit=0)
    publish = network.start_publish(second, "--base", first.name, origins=[origins[0], relay])
    wait_until(lambda: len(list(origins[0].store_directory.glob("content/*.data"))) == 2, "the upload")
    publish.kill()
    assert list_aliases(network.start_router(), second) == []


@pytest.mark.parametrize("is_published, expected_code", [(True, 0), (False, 4)])
def test_unpublish_keeps_its_outcome_if_the_aliases_cannot_be_listed(network, is_published, expected_code):
    origins = network.start_origins()
    content = network.publish_content(1000)
    target = content if is_published else network.create_content(1)
    network.origins = [network.start_relay(origin, max_client_count=1) for origin in origins]
    result = network.run_unpublish(target, "--timeout", 5, expected_code=expected_code)
    assert "remains until the same command runs again" in result.stderr
    network.start_fetch(target, origins).wait_for_exit(4)


def test_version_moves_to_a_new_key_after_its_base_is_unpublished(network, tmp_path):
    new_keys = Keys(tmp_path / "new-keys")
    new_keys.network_key = network.keys.network_key
    network.start_origins(2, "--trust", new_keys.public_key)
    first = create_tree(network, "/game/1")
    second = derive_tree(network, first, "/game/2")
    publish_version(network, first)
    content_id = publish_version(network, second, "--base", first.name)["content_id"]
    network.run_unpublish(first)
    modified = derive_tree(network, second, second.name)
    for arguments, error_code in [(["--base", first.name], 4), ([], 7), (["--base", second.name], 7)]:
        assert publish_version(network, second, *arguments)["content_id"] == content_id
        network.start_publish(modified, *arguments).wait_for_exit(error_code)
    network.start_publish(second, "--embargo").wait_for_exit(7)
    network.start_publish(second, keys=new_keys).wait_for_exit(7)

    network.start_publish(second, "--trust", network.keys.public_key, keys=new_keys).wait_for_exit()
    network.keys = new_keys
    fetch_tree(network, second, network.start_router(), tmp_path / "game")


def test_rollback_removes_new_files_after_the_state_directory_moves_into_the_output(
        network, router, tmp_path):
    first = create_tree(network, "/game/1")
    second = derive_tree(network, first, "/game/2")
    publish_version(network, first)
    publish_version(network, second, "--base", first.name)
    output_path = tmp_path / "game"
    fetch_tree(network, second, router, output_path)
    (output_path / ".rankcast").mkdir()
    network.start_fetch(first, [router], output_path=output_path).wait_for_exit()
    shutil.rmtree(output_path / ".rankcast")
    assert describe_tree(output_path) == describe_tree(first.path)


def test_missing_temporary_directory_is_a_local_error(network, router, tmp_path, monkeypatch):
    tree = create_tree(network, "/game/1")
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    publish = network.start_publish(tree)
    publish.wait_for_exit(6)
    assert "TMPDIR" in publish.read_stderr()

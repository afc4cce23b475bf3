"""What an update does to the user's files, on real file systems, and after a kill."""
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from harness import PORTABLE_RECORDS_NAME, RANKCAST, Content, run_command, run_rankcast, wait_until
from harness.fail_system_calls import make_failure_prefix
from test_trees import create_mount_namespace, describe_tree, fetch_tree, publish_version, verify_output

SAVE = b"level 12\n"
STRACE = ["strace", "-f", "-ELSAN_OPTIONS=detect_leaks=0"]  # LeakSanitizer fails under a tracer.


@pytest.fixture
def router(network):
    network.start_origins()
    return network.start_router()


def publish_files(network, name, files, *arguments, **options):
    """A value of `files` is the bytes of a file, or the target of a link. Files under bin/ are executable."""
    root = network.make_path("tree")
    for relative_path, value in files.items():
        path = root / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(value, str):
            path.symlink_to(value)
        else:
            path.write_bytes(value)
            path.chmod(0o755 if relative_path.startswith("bin/") else 0o644)
    content = Content(name, root)
    publish_version(network, content, *arguments, **options)
    return content


def run_fetch(network, content, router, output_path, *arguments, expected_code=0, **options):
    fetch = network.start_fetch(content, [router], *arguments, output_path=output_path, **options)
    fetch.wait_for_exit(expected_code)
    return json.loads(fetch.read_stdout())


def read_files(root):
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*")
            if path.is_file() and path.name != PORTABLE_RECORDS_NAME}


def fold_paths(files):
    return {path.lower(): data for path, data in files.items()}


def test_update_deletes_only_published_bytes_and_displaces_other_files(network, router, tmp_path):
    first = publish_files(network, "/game/1", {"bin/game": b"1", "dropped.sav": b"0", "dropped.pak": b"pak",
                                               "listed.sav": b"0"})
    second_files = {"bin/game": b"2", "listed.sav": b"0", "added": b"new"}
    second = publish_files(network, "/game/2", second_files, "--base", first.name)
    output_path = tmp_path / "game"
    fetch_tree(network, first, router, output_path)
    for name in ("dropped.sav", "listed.sav", "added"):
        (output_path / name).write_bytes(SAVE + name.encode())
    displaced_paths = run_fetch(network, second, router, output_path)["displaced"]
    assert {Path(path).read_bytes() for path in displaced_paths} == {SAVE + b"added", SAVE + b"listed.sav"}

    (output_path / "dropped.pak").write_bytes(b"pak")  # The installed version does not list it.
    assert run_fetch(network, second, router, output_path)["displaced"] == []
    user_files = {"dropped.sav": SAVE + b"dropped.sav", "dropped.pak": b"pak"}
    assert read_files(output_path) == second_files | user_files


@pytest.mark.parametrize("expansion_name", ["/game/expansion", "/game/4k-textures", "/game/1/expansion"])
def test_products_in_one_directory_are_updated_independently(network, router, tmp_path, expansion_name):
    game_files = {"bin/game": b"game", "data/world.pak": b"world"}
    versions = [("/game/1", game_files | {"old.pak": b"old", "license": b"text"}),
                (expansion_name, {"data/moon.pak": b"moon", "license": b"text"}),
                ("/game/2", game_files)]
    for name, files in versions:
        content = publish_files(network, name, files, component="moon" if name == expansion_name else "game")
        run_fetch(network, content, router, tmp_path / "game")
    assert read_files(tmp_path / "game") == versions[1][1] | game_files


def test_directory_behind_a_link_is_updated_in_place(network, router, tmp_path):
    first = publish_files(network, "/game/1", {"bin/game": b"1", "data/world": b"1", "data/old": b"old"})
    second = publish_files(network, "/game/2", {"bin/game": b"2", "data/world": b"2", "data/map/new": b"n"})
    output_path, moved_path = tmp_path / "game", tmp_path / "moved"
    fetch_tree(network, first, router, output_path)
    (output_path / "data/slot1.sav").write_bytes(SAVE)
    (output_path / "data").rename(moved_path)
    (output_path / "data").symlink_to(tmp_path / "unplugged")
    assert "target is missing" in run_fetch(network, second, router, output_path, expected_code=6)["error"]

    (tmp_path / "unplugged").symlink_to(moved_path)
    run_fetch(network, second, router, output_path)
    assert (output_path / "data").is_symlink()
    assert read_files(moved_path) == {"world": b"2", "map/new": b"n", "slot1.sav": SAVE}
    verify_output(network, second, router, output_path, 0)


@pytest.mark.parametrize("fetch_count_before_move", [1, 2, 3])
def test_dropped_directory_behind_a_link_returns_with_a_rollback(network, router, tmp_path,
                                                                 fetch_count_before_move):
    first_files = {"bin/game": b"1", "data/maps/world": b"1"}
    versions = [publish_files(network, f"/game/{number}", files)
                for number, files in enumerate([first_files, {"bin/game": b"2"}, {"bin/game": b"3"}])]
    conflicting = publish_files(network, "/game/9", {"bin/game": b"9", "data": b"file"})
    output_path, moved_path = tmp_path / "game", tmp_path / "moved"
    for count, version in enumerate(versions, 1):
        run_fetch(network, version, router, output_path)
        (output_path / "data/slot1.sav").write_bytes(SAVE)
        if count == fetch_count_before_move:
            (output_path / "data").rename(moved_path)
            (output_path / "data").symlink_to(moved_path)
    assert read_files(moved_path) == {"slot1.sav": SAVE}
    assert "moved directory" in run_fetch(network, conflicting, router, output_path, expected_code=6)["error"]
    run_fetch(network, versions[0], router, output_path)
    assert (output_path / "data").is_symlink()
    assert read_files(moved_path) == {"maps/world": b"1", "slot1.sav": SAVE}
    verify_output(network, versions[0], router, output_path, 0)


@pytest.mark.parametrize("has_base", [False, True])
@pytest.mark.parametrize("restores_time", [False, True])
def test_bit_that_flips_in_a_staged_single_file_is_not_installed(network, router, tmp_path, has_base,
                                                                 restores_time):
    contents = [Content(f"/patch/{number}", tmp_path / f"source-{number}") for number in (1, 2)]
    for content in contents:
        content.path.write_bytes(os.urandom(12_000_000))
    publish_version(network, contents[0])
    publish_version(network, contents[1], *(["--base", contents[0].name] if has_base else []))
    output_path, staged_path = tmp_path / "patch", tmp_path / "patch.rankcast-part"
    fetch = network.start_fetch(contents[1], [router], "--rate-limit", "10Mbit/s", output_path=output_path)
    expected = contents[1].path.read_bytes()[:8_000_000]
    wait_until(lambda: staged_path.exists() and staged_path.read_bytes().startswith(expected),
               "8 MB of staged data")
    with staged_path.open("r+b", buffering=0) as file:
        status = os.stat(file.fileno())
        file.write(bytes([expected[0] ^ 1]))
        if restores_time:
            os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))
    fetch.wait_for_exit(6)
    assert not output_path.exists()
    assert run_fetch(network, contents[1], router, output_path)["resumed_bytes"] > 10_000_000
    assert output_path.read_bytes() == contents[1].path.read_bytes()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a group needs root")
def test_new_files_inherit_the_group_and_acl_of_their_own_directory(network, router, tmp_path):
    content = publish_files(network, "/game/1", {"a": b"a", "group/new/b": b"b", "acl/c": b"c"})
    output_path = tmp_path / "game"
    for name in ("group", "acl"):
        (output_path / name).mkdir(parents=True)
    os.chown(output_path / "group", 0, 12345)
    (output_path / "group").chmod(0o2750)
    acl_entries = [(0x01, 7, -1), (0x02, 5, 12345), (0x04, 0, -1), (0x10, 5, -1), (0x20, 0, -1)]
    os.setxattr(output_path / "acl", "system.posix_acl_default",
                struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in acl_entries))
    fetch_tree(network, content, router, output_path)
    assert [(output_path / path).stat().st_gid for path in ("a", "group/new/b")] == [os.getegid(), 12345]
    assert "system.posix_acl_access" in os.listxattr(output_path / "acl/c")


def test_failed_mode_change_fails_the_update(network, router, tmp_path):
    first = publish_files(network, "/game/1", {"data": b"1"})
    second = publish_files(network, "/game/2", {"data": b"2", "bin/game": b"game"})
    fetch_tree(network, first, router, tmp_path / "game")
    run_fetch(network, second, router, tmp_path / "game", expected_code=6,
              command_prefix=make_failure_prefix("fchmod", 5))
    assert describe_tree(tmp_path / "game") == describe_tree(first.path)


@pytest.mark.parametrize("removes_staged_file", [False, True])
def test_killed_commit_is_recovered_without_the_network(network, router, tmp_path, removes_staged_file):
    first, second = (
        publish_files(network, f"/game/{number}", {str(index): os.urandom(10) for index in range(3000)})
        for number in (1, 2))
    output_path, state_path = tmp_path / "game", tmp_path / "game.rankcast"
    while not (state_path / "commit.removing").exists():  # The kill can come too late.
        run_fetch(network, first, router, output_path)
        fetch = network.start_fetch(second, [router], output_path=output_path)
        while not (output_path / ".rankcast-updating").exists() and not fetch.read_stdout():
            pass
        fetch.kill()
    router.kill()
    if removes_staged_file:
        next((state_path / "staging").glob("[0-9a-f]*")).unlink()
    else:  # As on a full disk, the record cannot be written.
        (state_path / "new/entry").mkdir(parents=True)
        assert json.loads(run_rankcast("recover", output_path, "--json").stdout)["action"] == "completed"
        (state_path / "new/entry").rmdir()
    for expected_action in ("rolled_back" if removes_staged_file else "completed", "none"):
        assert json.loads(run_rankcast("recover", output_path, "--json").stdout)["action"] == expected_action
        assert describe_tree(output_path) == describe_tree((first if removes_staged_file else second).path)

    (output_path / ".rankcast-updating").touch()
    assert "a fetch of any version repairs it" in run_rankcast("recover", output_path, expected_code=7).stderr


@pytest.fixture(params=["exfat", "ntfs"])
def windows_volume(request, network, tmp_path):
    """Returns the type and the path of a mounted volume, and the prefix of the commands that see it."""
    command_prefix = create_mount_namespace(network)
    image_path, mount_path = tmp_path / "image", tmp_path / "volume"
    mount_path.mkdir()
    run_command("truncate", "-s", "32M", image_path)
    if not (os.path.exists("/dev/fuse") and os.path.exists("/dev/loop-control")):
        pytest.skip("the mount needs FUSE and a loop device")
    run_command(*{"exfat": ["mkfs.exfat"], "ntfs": ["mkntfs", "-Ffq"]}[request.param], image_path)
    device = run_command("losetup", "--find", "--show", image_path).stdout.strip()
    driver = {"exfat": ["mount.exfat-fuse"], "ntfs": ["lowntfs-3g", "-o", "ignore_case,windows_names"]}
    try:
        run_command(*command_prefix, *driver[request.param], device, mount_path)
        yield request.param, mount_path, command_prefix
        run_command(*command_prefix, "umount", mount_path)
    finally:
        run_command("losetup", "--detach", device)


def test_update_on_a_windows_file_system(network, router, windows_volume):
    volume_type, mount_path, command_prefix = windows_volume
    output_path = mount_path / "game"
    visible_path = Path(f"/proc/{command_prefix[2]}/root{output_path}")
    kept = {"bin/game": os.urandom(2_000_000), "größe.map": b"map"}
    trees = [kept | {"Intro.ogg": b"intro", "Data/Map.pak": b"1", "Data/same.pak": b"same", "old/x": b"x"},
             kept | {"intro.ogg": b"intro", "data/map.pak": b"2", "data/same.pak": b"same", "old": b"file"}]
    trees[0] |= {"DLC/maps/level": b"1", "art/maps/sky": b"sky"}
    trees[1] |= {"dlc/maps/level/inner": b"2", "Art/maps/sky": b"sky"}
    versions = [publish_files(network, "/game/1", trees[0])]
    versions.append(publish_files(network, "/game/2", trees[1], "--base", "/game/1"))
    linked = publish_files(network, "/game/3", trees[0] | {"start": "bin/game"})

    def check_output(index):
        assert fold_paths(read_files(visible_path)) == fold_paths(trees[index] | {"data/slot1.sav": SAVE})
        run_command(*command_prefix, RANKCAST, "verify", output_path, versions[index].name,
                    "--via", router.address, "--trust", network.keys.public_key)

    for index in (0, 1, 1, 0, 1):
        report = run_fetch(network, versions[index], router, output_path, command_prefix=command_prefix)
        assert report["displaced"] == []
        (visible_path / "data/slot1.sav").write_bytes(SAVE)
        check_output(index)
    has_links = volume_type == "ntfs"
    report = run_fetch(network, linked, router, output_path, command_prefix=command_prefix,
                       expected_code=0 if has_links else 6)
    if has_links:
        assert os.readlink(visible_path / "start") == "bin/game"
    else:
        assert "does not accept the symbolic link start" in report["error"]
        check_output(1)


@pytest.mark.parametrize("system_call", ["rename", "unlink"])
@pytest.mark.parametrize("removes_staged_files", [False, True])
def test_commit_on_a_windows_file_system_is_recovered_after_each_rename(network, router, windows_volume,
                                                                        removes_staged_files, system_call):
    """The recovery runs while the kernel still caches the other spellings of the moved entries."""
    _, mount_path, command_prefix = windows_volume
    output_path = mount_path / "game"
    visible_path = Path(f"/proc/{command_prefix[2]}/root{output_path}")
    trees = [{"bin/game": b"1", "Intro.ogg": b"intro", "Data/same.pak": b"same", "maps": b"1", "Old/x": b"x"},
             {"bin/game": b"2", "intro.ogg": b"intro", "data/same.pak": b"same", "Maps/x": b"2", "old": b"2"}]
    versions = [publish_files(network, f"/game/{index}", files) for index, files in enumerate(trees)]
    for rename_number in itertools.count(1):
        run_fetch(network, versions[0], router, output_path, command_prefix=command_prefix)
        run_fetch(network, versions[1], router, output_path, "--stage", command_prefix=command_prefix)
        commit = subprocess.run([*map(str, command_prefix), *STRACE, "-o/dev/null", f"-etrace={system_call}",
                                 f"-einject={system_call}:signal=KILL:when={rename_number}",
                                 RANKCAST, "commit", output_path], capture_output=True)
        if removes_staged_files:
            shutil.rmtree(f"{visible_path}.rankcast/staging", ignore_errors=True)
        run_command(*command_prefix, RANKCAST, "recover", output_path)
        assert fold_paths(read_files(visible_path)) in map(fold_paths, trees)
        assert not Path(f"{visible_path}.rankcast/displaced").exists()
        if commit.returncode != -signal.SIGKILL:
            break
    assert commit.returncode == 0 and rename_number > 10


def test_write_before_the_rename_of_a_single_file_leaves_the_old_one(network, router, windows_volume):
    """The write is in the same second as the last one of the fetch."""
    _, mount_path, command_prefix = windows_volume
    content = Content("/patch", network.make_path("source"))
    content.path.write_bytes(os.urandom(100_000))
    publish_version(network, content)
    visible_path = Path(f"/proc/{command_prefix[2]}/root{mount_path}")
    (visible_path / "patch").write_bytes(b"old")
    trace_path = network.make_path("trace")
    trace_path.touch()
    tracer = [*STRACE, "-o", trace_path, "-P", mount_path / "patch.rankcast-part", "-etrace=rename",
              "-einject=rename:delay_enter=2s:when=1"]
    fetch = network.start_fetch(content, [router], output_path=mount_path / "patch",
                                command_prefix=[*command_prefix, *tracer])
    wait_until(lambda: "rename(" in trace_path.read_text(), "the rename of the staged file")
    with (visible_path / "patch.rankcast-part").open("r+b") as file:
        file.write(b"damage")
    fetch.wait_for_exit(6)
    assert (visible_path / "patch").read_bytes() == b"old"


def test_edit_under_another_spelling_is_seen(network, router, windows_volume):
    _, mount_path, command_prefix = windows_volume
    output_path = mount_path / "game"
    visible_path = Path(f"/proc/{command_prefix[2]}/root{output_path}")
    first = publish_files(network, "/game/1", {"bin/game": b"1", "profile.sav": bytes(len(SAVE))})
    second = publish_files(network, "/game/2", {"bin/game": b"2"}, "--base", first.name)
    for _ in range(2):  # The second fetch reads the file into the page cache.
        run_fetch(network, first, router, output_path, command_prefix=command_prefix)
    with (visible_path / "Profile.sav").open("r+b") as file:
        file.write(SAVE)
    run_fetch(network, second, router, output_path, command_prefix=command_prefix)
    assert read_files(visible_path) == {"bin/game": b"2", "profile.sav": SAVE}


def test_small_edit_of_a_large_file_is_displaced(network, router, tmp_path):
    world = os.urandom(4 << 20)
    first = publish_files(network, "/game/1", {"bin/game": b"1", "world.sav": world})
    second = publish_files(network, "/game/2", {"bin/game": b"2", "world.sav": world, "copy.sav": world})
    fetch_tree(network, first, router, tmp_path / "game")
    edited_world = SAVE + world[len(SAVE):]
    for name in ("world.sav", "copy.sav"):
        (tmp_path / "game" / name).write_bytes(edited_world)
    displaced_paths = run_fetch(network, second, router, tmp_path / "game")["displaced"]
    assert [Path(path).read_bytes() == edited_world for path in displaced_paths] == [True, True]


@pytest.mark.parametrize("name_format", ["/game/dlc/{}/stable", "/game/dlc/{}"])
def test_numbered_expansions_are_separate_products(network, router, tmp_path, name_format):
    run_fetch(network, publish_files(network, "/game/1", {"game": b"g"}), router, tmp_path / "game")
    for number in (1001, 1002):
        content = publish_files(network, name_format.format(number), {f"{number}.pak": b"p", "license": b"l"},
                                component=str(number))
        run_fetch(network, content, router, tmp_path / "game")
    assert set(read_files(tmp_path / "game")) == {"game", "1001.pak", "1002.pak", "license"}

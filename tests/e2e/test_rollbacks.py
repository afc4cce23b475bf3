"""Updates and rollbacks between versions that no direct delta connects."""
import os
import shutil

import pytest

from harness import Content, run_rankcast, wait_until
from harness.studio import Studio
from test_installation import publish_files, read_files
from test_trees import count_received_bytes

# Each version edits every piece of 6 MB, so only deltas stay below this.
MAX_DELTA_BYTES = 1_000_000


@pytest.fixture
def studio(network):
    return Studio(network)


def publish_version(studio, version, *arguments):
    publish = studio.network.start_publish(version, *arguments)
    publish.wait_for_exit()
    assert "no delta" not in publish.read_stderr()


def write_version(studio, name, data, is_directory):
    """Each directory has its data at another path, and a changed program that identifies the product."""
    version = Content(name, studio.network.make_path("version"))
    if not is_directory:
        version.path.write_bytes(data)
        return version
    version.path.mkdir()
    (version.path / f"data-{name.split('/')[-1]}").write_bytes(data)
    (version.path / "game").write_text(name)
    (version.path / "game").chmod(0o755)
    return version


def derive_version(studio, base, name, *arguments):
    data = bytearray((next(base.path.glob("data-*")) if base.path.is_dir() else base.path).read_bytes())
    data[::20_000] = os.urandom(len(data[::20_000]))
    version = write_version(studio, name, data, base.path.is_dir())
    publish_version(studio, version, "--base", base.name, *arguments)
    return version


def publish_history(studio, kind, count):
    versions = [write_version(studio, "/game/0", os.urandom(6_000_000), kind == "directory")]
    publish_version(studio, versions[0], *(["--compression-level", 1] if kind == "compressed" else []))
    for number in range(1, count):
        versions.append(derive_version(studio, versions[-1], f"/game/{number}"))
    return versions


def unpublish_version(studio, version):
    """Returns the warnings."""
    result = studio.change_name("unpublish", version.name)
    studio.router = studio.network.start_router()  # The previous one can serve its cache for another 2 s.
    return result.stderr


def count_stored_contents(studio):
    return len(list(studio.network.origins[0].store_directory.glob("content/*.data")))


@pytest.mark.parametrize("kind", ["directory", "compressed", "plain"])
@pytest.mark.parametrize("version_count", [1, 2, 4])
def test_rollback_needs_only_deltas(studio, kind, version_count):
    versions = publish_history(studio, kind, version_count + 1)
    studio.install_version(versions[-1])
    assert studio.run_fetch(versions[0].name, "--estimate")["download_bytes"] < MAX_DELTA_BYTES
    assert studio.install_version(versions[0]) < MAX_DELTA_BYTES
    assert studio.install_version(versions[0]) < MAX_DELTA_BYTES


def test_staged_rollback_to_a_plain_file_commits_offline(studio):
    first, second = publish_history(studio, "plain", 2)
    studio.install_version(second)
    assert studio.run_fetch(first.name, "--stage")["slices_received"] < 1000
    studio.assert_installed(second)
    studio.router.kill()
    run_rankcast("commit", studio.output_path)
    studio.assert_installed(first)


@pytest.mark.parametrize("kind", ["directory", "compressed", "plain"])
@pytest.mark.parametrize("event", ["channel rollback", "withdrawal", "installation", "unrelated change"])
def test_commit_refuses_a_version_that_the_console_knows_to_be_obsolete(studio, kind, event):
    installed, staged = reversed(publish_history(studio, kind, 2))
    studio.install_version(installed)
    studio.change_name("channel", "set", "/game/live", staged.name)
    studio.run_fetch("/game/live", "--stage")
    if event == "withdrawal":
        studio.change_name("unpublish", staged.name, "--force")
        studio.run_fetch("/game/live", "--preload", expected_code=4)
        assert sum(path.stat().st_size for path in studio.output_path.parent.rglob("*")) < 7_000_000
    elif event == "installation":
        studio.install_version(installed)
    else:
        target = installed if event == "channel rollback" else staged
        studio.change_name("channel", "set", "/game/live", target.name)
        studio.run_fetch("/game/live", "--preload")
    is_current = event == "unrelated change"
    run_rankcast("commit", studio.output_path, expected_code=0 if is_current else 4)
    studio.assert_installed(staged if is_current else installed)


def test_plain_file_replaces_a_file_that_no_delta_starts_from(studio):
    first, second = publish_history(studio, "plain", 2)
    studio.install_version(second)
    with studio.output_path.open("ab") as output:
        output.write(b"edit")
    assert studio.install_version(first) > 6_000_000


@pytest.mark.parametrize("kind", ["directory", "plain"])
def test_console_on_a_withdrawn_build_reaches_its_sibling_by_deltas(studio, kind):
    first, withdrawn = publish_history(studio, kind, 2)
    sibling = derive_version(studio, first, "/game/2")
    # The siblings share no large file, so only the channel shows that they are one product.
    studio.change_name("channel", "set", "/game/live", withdrawn.name)
    studio.install_version(Content("/game/live", withdrawn.path))
    studio.change_name("channel", "set", "/game/live", sibling.name)
    unpublish_version(studio, withdrawn)
    assert studio.install_version(Content("/game/live", sibling.path)) < MAX_DELTA_BYTES


@pytest.mark.parametrize("kind", ["directory", "plain"])
@pytest.mark.parametrize("target_index", [0, 1])
def test_router_without_origins_serves_its_cached_version_instead_of_a_delta(studio, kind, target_index):
    """The router lacks the rollback delta to version 0, and the record of the bases of version 1."""
    versions = publish_history(studio, kind, 2)
    sibling = derive_version(studio, versions[0], "/game/2")
    for version in (*versions, sibling):
        shutil.rmtree(studio.output_path.parent, ignore_errors=True)
        studio.output_path.parent.mkdir()
        studio.change_name("channel", "set", "/game/live", version.name)
        studio.install_version(Content("/game/live", version.path))
    target = versions[target_index]
    studio.change_name("channel", "set", "/game/live", target.name)
    run_rankcast("info", "/game/live", "--via", studio.router.address)
    for origin in studio.network.origins:
        origin.kill()
    studio.install_version(Content("/game/live", target.path))


def test_similar_sibling_costs_its_chunks_and_not_two_large_deltas(studio):
    [first] = publish_history(studio, "compressed", 1)
    data = os.urandom(16_000_000)
    siblings = [Content(f"/game/{number}", studio.network.make_path("version")) for number in (1, 2)]
    for sibling, prefix in zip(siblings, (b"", b"fix")):
        sibling.path.write_bytes(prefix + first.path.read_bytes() * 4 + data)
        publish_version(studio, sibling, "--base", first.name)
    studio.install_version(siblings[0])
    assert studio.install_version(siblings[1]) < 4_000_000


@pytest.mark.parametrize("kind", ["directory", "compressed", "plain"])
@pytest.mark.parametrize("is_embargoed", [False, True])
def test_unpublish_bridges_the_base_of_the_newest_version(studio, kind, is_embargoed):
    first, withdrawn = publish_history(studio, kind, 2)
    last = derive_version(studio, withdrawn, "/game/2", *(["--embargo"] if is_embargoed else []))
    studio.install_version(first)
    assert "no delta" not in unpublish_version(studio, withdrawn)
    assert count_received_bytes(studio.run_fetch(last.name, "--preload")) < MAX_DELTA_BYTES
    if is_embargoed:
        assert studio.list_names() == [first.name]
        studio.change_name("release", last.name)
    assert studio.install_version(last) < MAX_DELTA_BYTES
    assert studio.install_version(first) < MAX_DELTA_BYTES
    assert studio.install_version(derive_version(studio, last, "/game/3")) < MAX_DELTA_BYTES


@pytest.mark.parametrize("kind", ["directory", "compressed", "plain"])
def test_repeated_publish_bridges_a_withdrawn_version(studio, kind):
    first, withdrawn, last, _ = publish_history(studio, kind, 4)
    studio.install_version(first)
    assert f"no delta connects {first.name} and {last.name}" in unpublish_version(studio, withdrawn)
    publish_version(studio, last, "--base", first.name)
    assert studio.install_version(last) < MAX_DELTA_BYTES
    assert studio.install_version(first) < MAX_DELTA_BYTES


def test_rollback_through_a_withdrawn_version_uses_frames(studio):
    first, withdrawn, last, _ = publish_history(studio, "directory", 4)
    studio.install_version(last)
    unpublish_version(studio, withdrawn)
    assert studio.install_version(first) > 6_000_000


def test_router_is_warm_without_the_waypoint_records(studio):
    first, second = publish_history(studio, "directory", 2)
    studio.install_version(second)
    studio.install_version(first)
    studio.install_version(second)
    report = run_rankcast("rollout", second.name, "--via", studio.router.address, "--network-key",
                          studio.network.keys.network_key)
    assert "1 of 1 routers are warm" in report.stdout


def test_copied_installation_finds_its_rollback(studio):
    first, second = studio.publish_edited_versions(2)
    shutil.copytree(second.path, studio.output_path)
    assert studio.install_version(first) < MAX_DELTA_BYTES


@pytest.mark.parametrize("kind", ["directory", "plain"])
def test_cancelled_build_leaves_no_content_and_keeps_other_rollbacks(studio, kind):
    first, second = publish_history(studio, kind, 2)
    content_count = count_stored_contents(studio)
    cancelled = derive_version(studio, second, "/game/2", "--embargo")
    assert count_stored_contents(studio) > content_count + 1
    assert "no delta" not in unpublish_version(studio, cancelled)
    wait_until(lambda: count_stored_contents(studio) == content_count, "the removal of the contents")
    studio.install_version(second)
    assert studio.install_version(first) < MAX_DELTA_BYTES


def test_cancelled_name_keeps_the_rollback_of_another_name_for_the_same_file(studio):
    [first] = publish_history(studio, "plain", 1)
    cancelled = derive_version(studio, first, "/game/wrong", "--embargo")
    second = Content("/game/1", cancelled.path)
    publish_version(studio, second, "--base", first.name)
    unpublish_version(studio, cancelled)
    studio.install_version(second)
    assert studio.install_version(first) < MAX_DELTA_BYTES


def test_fix_of_a_cancelled_build_with_other_paths_has_deltas_from_and_to_the_public_versions(studio):
    first, second = publish_history(studio, "directory", 2)
    cancelled = derive_version(studio, second, "/game/2", "--embargo")
    fixed = derive_version(studio, cancelled, "/game/3", "--embargo")
    unpublish_version(studio, cancelled)
    studio.install_version(first)
    assert studio.run_fetch(fixed.name, "--preload")["size_bytes"] < MAX_DELTA_BYTES
    studio.change_name("release", fixed.name)
    assert studio.install_version(fixed) < MAX_DELTA_BYTES
    assert studio.install_version(first) < MAX_DELTA_BYTES


def test_rollback_to_a_plain_file_from_a_version_that_was_under_embargo_needs_only_a_delta(studio):
    [first] = publish_history(studio, "plain", 1)
    second = derive_version(studio, first, "/game/1", "--embargo")
    studio.change_name("release", second.name)
    studio.install_version(second)
    assert studio.install_version(first) < MAX_DELTA_BYTES


@pytest.mark.parametrize("kind", ["directory", "plain"])
def test_versions_with_long_names_have_rollback_deltas_that_go_with_them(studio, kind):
    names = [f"/game/{'n' * 200}/{'n' * 213}/{number}" for number in range(3)]
    assert len(names[0]) == 422
    versions = [write_version(studio, names[0], os.urandom(6_000_000), kind == "directory")]
    publish_version(studio, versions[0])
    for name in names[1:]:
        versions.append(derive_version(studio, versions[-1], name))
    studio.install_version(versions[2])
    assert studio.install_version(versions[0]) < MAX_DELTA_BYTES
    for version in versions:
        studio.change_name("unpublish", version.name)
    wait_until(lambda: count_stored_contents(studio) == 0, "an empty store")


def test_plain_file_replaces_a_far_larger_output_without_reading_it(studio):
    [version] = publish_history(studio, "plain", 1)
    studio.output_path.parent.mkdir()
    with studio.output_path.open("wb") as file:
        file.truncate(2**40)  # Hashing it would outlast the test's timeout.
    studio.install_version(version)


def install_by_channel(studio, version):
    studio.change_name("channel", "set", "/game/live", version.name)
    return studio.install_version(Content("/game/live", version.path))


@pytest.mark.parametrize("kind", ["directory", "compressed", "plain"])
@pytest.mark.parametrize("has_direct_delta", [False, True])
def test_preload_after_a_hotfix_needs_only_deltas(studio, kind, has_direct_delta):
    [first] = publish_history(studio, kind, 1)
    embargoed = derive_version(studio, first, "/game/2", "--embargo")
    hotfix = derive_version(studio, first, "/game/1")
    install_by_channel(studio, hotfix)
    if has_direct_delta:
        publish_version(studio, embargoed, "--base", hotfix.name, "--embargo")
        unpublish_version(studio, first)
    assert count_received_bytes(studio.run_fetch(embargoed.name, "--preload")) < MAX_DELTA_BYTES
    studio.change_name("release", embargoed.name)
    assert install_by_channel(studio, embargoed) < MAX_DELTA_BYTES


def test_expansion_in_the_same_directory_does_not_hide_the_deltas_of_the_game(studio):
    def fetch_name(name, *arguments):
        return count_received_bytes(studio.run_fetch(name, *arguments))

    first, second = studio.publish_edited_versions(2, "--embargo")
    expansion = publish_files(studio.network, "/expansion", {"maps": os.urandom(7_000_000)}, component="moon")
    studio.install_version(first)
    fetch_name(expansion.name)
    assert fetch_name(second.name, "--preload") < MAX_DELTA_BYTES
    studio.change_name("release", second.name)
    for version in (second, first):
        assert fetch_name(version.name, "--wait") < MAX_DELTA_BYTES
        fetch_name(expansion.name)
        assert read_files(studio.output_path) == read_files(version.path) | read_files(expansion.path)
    assert len(list(studio.output_path.with_suffix(".rankcast").glob("index*"))) == 2

"""Restricted names on a mirror, with the tokens, the files and the program of release 0.5.0."""
import json
import os
import shutil

import pytest

from harness import DIFF_COMMAND, Content, run_command
from harness.network import repeat_option
from harness.restriction import Console, Restriction
from test_stored_releases import FIXTURE_DIRECTORY, write_version


def install_tree(mirror, keys, name, number, token_arguments, output_path):
    """Compares the output with version `number`, and returns the bytes from the mirror."""
    network = mirror.network
    fetch = network.start_fetch(Content(name, None), [mirror], *token_arguments, keys=keys,
                                output_path=output_path)
    fetch.wait_for_exit()
    run_command(*DIFF_COMMAND, write_version(network.make_path("tree"), number), output_path)
    return json.loads(fetch.read_stdout())["mirror_bytes"]


def export_restriction(mirror, keys):
    return mirror.run_sync(*keys.trust_arguments, "--issuer-key", keys.issuer_key)


def test_next_run_migrates_a_stored_mirror_for_its_stored_token(network, mirror):
    directory = network.make_path("fixture")
    shutil.unpack_archive(FIXTURE_DIRECTORY / "mirror-0.5.0/mirror.tar.xz", directory)
    shutil.copytree(FIXTURE_DIRECTORY / "keys-v1", network.keys.private_key.parent, dirs_exist_ok=True,
                    copy_function=shutil.copyfile)
    keys = Restriction(network, "/paid")
    shutil.copytree(directory / "paid", keys.private_key.parent, dirs_exist_ok=True)
    for store_name in ("origin1", "origin2"):
        network.start_origin("--origin-count", 2, *keys.trust_arguments,
                             store_directory=directory / store_name)
    network.change_name("recover-history", "--key", keys.private_key)  # The stores are copies.
    shutil.copytree(directory / "mirror", mirror.directory)
    old_contents = set(os.listdir(mirror.directory / "content"))

    report = export_restriction(mirror, keys)
    assert (report["records"], report["contents"], report["removed_contents"]) == (7, 6, 5)
    assert len(old_contents & set(os.listdir(mirror.directory / "content"))) == 1  # The public file.
    files = {path: path.read_bytes() for path in mirror.list_files()}
    assert export_restriction(mirror, keys)["written_records"] == 0
    assert files == {path: path.read_bytes() for path in mirror.list_files()}
    stored_token = ["--token", directory / "token", "--console-key", directory / "console.key"]
    for token_arguments in (stored_token, Console(keys, "/paid/game").arguments):
        output_path = network.make_path("console") / "game"
        for name, number in (("/paid/game/1", 1), ("/paid/game/stable", 2), ("/paid/game/1", 1)):
            install_tree(mirror, keys, name, number, token_arguments, output_path)

    for name in ("stable", "2", "1"):
        keys.change_name("unpublish", f"/paid/game/{name}")
    export_restriction(mirror, keys)
    assert len(os.listdir(mirror.directory / "names")) == 1


def publish_versions(network, keys, count):
    for number in range(1, count + 1):
        content = Content(f"/paid/game/{number}", write_version(network.make_path("tree"), number))
        keys.publish_content(content, *(["--base", f"/paid/game/{number - 1}"] if number > 1 else []))


def test_token_gets_the_deltas_of_all_versions_that_it_covers(network, mirror):
    keys = Restriction(network, "/paid")
    network.start_origins(2, *keys.trust_arguments)
    publish_versions(network, keys, 4)
    export_restriction(mirror, keys)
    for prefix in ("/", "/paid", "/paid/game"):
        arguments, output_path = Console(keys, prefix).arguments, network.make_path("console") / "game"
        sizes = [install_tree(mirror, keys, f"/paid/game/{number}", number, arguments, output_path)
                 for number in (1, 4, 1)]
        assert max(sizes[1:]) < sizes[0] / 3
    install_tree(mirror, keys, "/paid/game/4", 4, Console(keys, "/paid/game/4").arguments,
                 network.make_path("console") / "game")


@pytest.mark.skipif("RANKCAST_FE78E7EC" not in os.environ, reason="needs RANKCAST_FE78E7EC")
def test_consoles_mirrors_and_tokens_upgrade_one_at_a_time(network, mirror):
    released_program = os.environ["RANKCAST_FE78E7EC"]
    keys = Restriction(network, "/paid")
    network.start_origins(2, *keys.trust_arguments)
    publish_versions(network, keys, 2)
    public_file = network.publish_content(1_000_000)
    run_command(released_program, "mirror", mirror.directory, *repeat_option("--origin", network.origins),
                "--trust", network.keys.public_key, *keys.trust_arguments, "--issuer-key", keys.issuer_key,
                "--network-key", keys.network_key)
    old_console = Console(keys)
    old_console.token_path.write_text(
        run_command(released_program, "token", "issue", "/paid", "--issuer-key", keys.issuer_key, "--console",
                    old_console.public_key).stdout)
    for _ in ("before the migration", "after it"):
        install_tree(mirror, keys, "/paid/game/2", 2, old_console.arguments,
                     network.make_path("console") / "game")
        network.fetch_content(public_file, [mirror])
        export_restriction(mirror, keys)

    network.programs["console"] = released_program
    network.fetch_content(public_file, [mirror])
    router = network.start_router(*keys.trust_arguments)
    network.start_fetch(Content("/paid/game/2", None), [router, mirror], *Console(keys).arguments,
                        keys=keys).wait_for_exit()

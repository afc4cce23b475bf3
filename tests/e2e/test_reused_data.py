"""A publish with --base verifies and repairs the data that it reuses."""
import os
import shutil

import pytest

from harness import DIFF_COMMAND, Content, run_command


def publish_base(network, *arguments):
    """Returns a published, compressible directory and an unpublished successor that adds a file."""
    network.start_origins()
    first, second = (Content(f"/game/{number}", network.make_path("tree")) for number in (1, 2))
    first.path.mkdir()
    (first.path / "world").write_text(os.urandom(2_000_000).hex())
    shutil.copytree(first.path, second.path)
    (second.path / "readme").write_text("2")
    network.start_publish(first, *arguments).wait_for_exit()
    return first, second


def damage_base(origins):
    for origin in origins:
        path = max(origin.store_directory.glob("content/*.data"), key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            file.seek(600_000)
            file.write(os.urandom(16))
            file.flush()
            os.fsync(file.fileno())


def assert_first_origin_serves_alone(network, content):
    network.origins[1].kill()
    fetch = network.start_fetch(content, network.origins[:1], "--timeout", 10)
    fetch.wait_for_exit()
    run_command(*DIFF_COMMAND, content.path, fetch.output_path)


@pytest.mark.parametrize("damaged_origin_count", [1, 2])
def test_publish_repairs_a_damaged_base(network, damaged_origin_count):
    first, second = publish_base(network, "--compression-level", 3)
    damage_base(network.origins[:damaged_origin_count])
    network.start_publish(second, "--base", first.name).wait_for_exit()
    assert_first_origin_serves_alone(network, second)


def test_repeated_publish_repairs_the_data_of_an_unpublished_base(network):
    first, second = publish_base(network)
    network.start_publish(second, "--base", first.name).wait_for_exit()
    network.run_unpublish(first)
    damage_base(network.origins)
    network.start_publish(second).wait_for_exit()
    assert_first_origin_serves_alone(network, second)

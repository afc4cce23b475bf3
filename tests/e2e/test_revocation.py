"""A disk tier erases withdrawn content, serves the rest without origins, and opens stored formats."""
import shutil

import pytest
from harness import SOURCE_DIRECTORY, Content, wait_until

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests" / "fixtures"


@pytest.mark.parametrize("router_state", ["running", "stopped"])
def test_unpublish_erases_only_that_content_from_the_data_file(network, router_state):
    network.start_origins()
    cache_directory = network.make_path("cache")
    router = network.start_router("--threads", 2, "--disk-cache", cache_directory,
                                  "--disk-cache-size", "16MiB")
    withdrawn, retained = (network.publish_content(1_000_000) for _ in range(2))
    for content in [withdrawn, retained]:
        network.fetch_content(content, [router])
    wait_until(lambda: router.get_metric("rankcast_disk_cache_writes_total") == 10, "all disk writes")

    def count_stored_samples(content):
        data, source = (cache_directory / "rankcast-cache.data").read_bytes(), content.path.read_bytes()
        return sum(source[offset:offset + 64] in data for offset in range(0, len(source), 65536))

    assert count_stored_samples(withdrawn) == 16
    if router_state == "stopped":
        router.kill()
    network.run_unpublish(withdrawn)
    if router_state == "stopped":
        router.restart()
    wait_until(lambda: count_stored_samples(withdrawn) == 0, "the erasure")
    assert count_stored_samples(retained) == 16
    assert router.get_metric("rankcast_disk_cache_generations") == 5


def copy_fixtures(network):
    """Returns the directory of a disk cache of release 0.1.0, and the content that it holds."""
    shutil.copytree(FIXTURE_DIRECTORY / "keys-v1", network.keys.public_key.parent, dirs_exist_ok=True)
    directory = shutil.copytree(FIXTURE_DIRECTORY / "disk-cache-v1", network.make_path("cache"))
    content = Content("/fixture/patch", network.make_path("content"))
    content.path.write_text("".join(f"{number:099}\n" for number in range(3000)))
    return directory, content


def test_stored_records_let_a_new_router_fetch_from_a_disk_cache_without_origins(network):
    directory, content = copy_fixtures(network)
    shutil.copytree(FIXTURE_DIRECTORY / "cache-records-v1", directory, dirs_exist_ok=True)
    for origin in network.start_origins():
        origin.kill()
    parent = network.start_router("--disk-cache", directory, "--disk-cache-size", "1MiB")
    network.fetch_content(content, [network.start_router(peers=[parent])])
    assert parent.get_metric("rankcast_disk_cache_hits_total") == 3


def test_keys_and_disk_cache_of_the_first_release_open_whole(network):
    directory, content = copy_fixtures(network)
    network.start_origins()
    network.start_publish(content).wait_for_exit()
    router = network.start_router("--disk-cache", directory, "--disk-cache-size", "1MiB")
    network.fetch_content(content, [router])
    assert router.get_metric("rankcast_disk_cache_hits_total") == 3
    assert router.get_metric("rankcast_slices_received_total") == 0

"""`rankcast mirror` beside killed commands, and beside changes during its run."""
import json
import os
import random

import pytest

from harness import DIFF_COMMAND, Content, run_command, wait_until
from harness.network import repeat_option
from harness.processes import RANKCAST
from test_mirrors import get_record_path

CHANNEL = "/game/stable"
COMMAND_COUNT = 12
MAX_CHANGE_COUNT = 50

# More than the origins send during a publish, so some commands end before their kill.
MAX_REPLY_BYTES = 60_000


class KillingStudio:
    """Kills each command once the origins have sent it a random number of bytes."""

    def __init__(self, network, seed):
        self.network = network
        self.random = random.Random(seed)
        self.trees = {}
        self.kill_count = 0
        data = bytearray(self.random.randbytes(600_000))
        for name in ("/game/1", "/game/2", "/game/3"):
            data[::20_000] = self.random.randbytes(30)
            self.trees[name] = network.make_path("tree")
            self.trees[name].mkdir()
            (self.trees[name] / "data").write_bytes(data)

    def choose_command(self, public_names):
        name = self.random.choice(sorted(self.trees))
        if name in public_names:
            return self.random.choice([["channel", "set", CHANNEL, name], ["unpublish", name, "--force"]])
        publish = ["publish", self.trees[name], name, "--product", "starfall", "--component", "game",
                   *(f"--base={base}" for base in public_names)]
        return self.random.choice([publish, publish, [*publish, "--embargo"], [*publish, "--embargo"],
                                   ["release", name], ["unpublish", name]])

    def run_killed_command(self, public_names):
        arguments = self.choose_command(public_names)
        byte_limit = MAX_REPLY_BYTES * self.random.random() ** 2
        print(arguments, byte_limit)
        relays = [self.network.start_relay(origin, byte_limit=byte_limit) for origin in self.network.origins]
        keys = self.network.keys
        command = self.network.start_process(RANKCAST, *arguments, *repeat_option("--origin", relays),
                                             "--key", keys.private_key, "--network-key", keys.network_key)
        wait_until(lambda: not command.is_running() or any(relay.is_blocked() for relay in relays),
                   "the command to end or to reach its limit")
        self.kill_count += command.is_running()
        command.kill()

    def fetch_version(self, name, path):
        """Returns the name of the version that a new console installs, or None."""
        fetch = self.network.start_fetch(Content(name, None), [path])
        wait_until(lambda: not fetch.is_running(), "the fetch to end")
        assert fetch.popen.returncode in (0, 4, 5), fetch.read_stderr()
        if fetch.popen.returncode != 0:
            return None
        version_name = json.loads(fetch.read_stdout())["name"]
        run_command(*DIFF_COMMAND, self.trees[version_name], fetch.output_path)
        return version_name

    def resolve_names(self, router):
        return {name: self.fetch_version(name, router) for name in (*self.trees, CHANNEL)}


@pytest.mark.parametrize("seed", range(int(os.environ.get("RANKCAST_MIRROR_SEED_COUNT", "3"))))
def test_mirror_serves_what_a_router_resolves_after_killed_commands(network, mirror, seed):
    network.start_origins()
    router = network.start_router()
    studio = KillingStudio(network, seed)
    network.start_publish(Content("/game/1", studio.trees["/game/1"])).wait_for_exit()
    network.change_name("channel", "set", CHANNEL, "/game/1")
    expected = studio.resolve_names(router)
    for _ in range(COMMAND_COUNT):
        studio.run_killed_command([name for name in studio.trees if expected[name]])
        expected, previous = studio.resolve_names(router), None
        # The last message of the killed command can take effect during the run.
        while expected != previous:
            mirror.run_sync()
            expected, previous = studio.resolve_names(router), expected
        assert expected == {name: studio.fetch_version(name, mirror)
                            if get_record_path(mirror, name).exists() else None for name in expected}
    assert studio.kill_count > 0


def test_withdrawal_rollback_and_renewal_do_not_wait_for_a_long_copy(network, mirror):
    network.start_origins()
    good, bad = (network.publish_content(1000) for _ in range(2))
    network.change_name("channel", "set", CHANNEL, bad.name)
    mirror.run_sync()
    network.publish_content(8_000_000)
    relays = [network.start_relay(origin, client_byte_limit=1_000_000) for origin in network.origins]
    sync = network.start_process(
        *mirror.make_sync_command("--lifetime", 8, "--timeout", 1000, origins=relays))
    wait_until(lambda: any(relay.dropped_count for relay in relays), "the copy to stall")
    record = get_record_path(mirror, good.name).read_bytes()
    wait_until(lambda: get_record_path(mirror, good.name).read_bytes() != record, "a renewal")
    network.change_name("channel", "set", CHANNEL, good.name)
    network.run_unpublish(bad)
    wait_until(lambda: not get_record_path(mirror, bad.name).exists(), "the withdrawal")
    wait_until(lambda: good.name.encode() in get_record_path(mirror, CHANNEL).read_bytes(), "the rollback")
    assert sync.is_running()
    sync.kill()


def test_copy_resumes_within_an_object_after_each_change(network, mirror):
    network.start_origins()
    content = network.publish_content(8_000_000)
    # Each connection stalls long before the end of the only object, until the next change restarts the copy.
    relays = [network.start_relay(origin, client_byte_limit=2_000_000) for origin in network.origins]
    sync = network.start_process(*mirror.make_sync_command("--timeout", 1000, origins=relays))
    wait_until(lambda: any(relay.dropped_count for relay in relays), "the copy to stall")
    for _ in range(MAX_CHANGE_COUNT):
        path = get_record_path(mirror, network.publish_content(1000).name)
        wait_until(lambda: path.exists() or not sync.is_running(), "the export of the change")
        if get_record_path(mirror, content.name).exists():
            break
    assert get_record_path(mirror, content.name).exists()
    sync.wait_for_exit()
    network.fetch_content(content, [mirror])


@pytest.mark.parametrize("object_name", ["0", "4"], ids=["data", "hash_page"])
def test_damaged_object_is_copied_again(network, mirror, object_name):
    network.start_origins()
    content = network.publish_content(1_000_000)
    mirror.run_sync()
    path, = mirror.directory.glob(f"content/*/{object_name}")
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    mirror.run_sync()
    assert path.read_bytes() == data
    network.fetch_content(content, [mirror])

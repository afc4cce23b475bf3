"""Origins log who has changed which name."""
import re

from harness import run_rankcast, wait_until
from harness.network import repeat_option


def list_changes(origin, actor_pattern):
    lines = re.findall(rf"audit: {actor_pattern}, record \d+: (.*)", origin.read_stderr())
    return [re.sub(r"@\w{64}", "", line) for line in lines]


def test_origins_log_the_identity_and_the_key_of_each_change(network):
    origins = network.start_origins()
    identity = network.keys.enroll_node("build-7", "publisher")
    content = network.create_content(1000, "/game/1")
    for arguments in (["publish", content.path, content.name, "--embargo"],
                      ["channel", "set", "/game/stable", content.name, "--at-release"],
                      ["release", content.name]):
        run_rankcast(*arguments, *repeat_option("--origin", origins), "--key", network.keys.private_key,
                     "--identity", identity)
    expected_changes = {"publish /game/1 under embargo", "release /game/1",
                        "channel-set /game/stable to /game/1"}
    for origin in origins:
        wait_until(lambda: expected_changes <= set(list_changes(origin, r"key \w{64}")), "the switch")
    network.run_unpublish(content, "--force")
    for origin in origins:
        # A thread writes the log, so a line can follow the reply. The earlier lines precede it.
        wait_until(lambda: "unpublish /game/1" in list_changes(origin, r"key \w{64}"), "the unpublish")
        changes = list_changes(origin, r"identity build-7 at 127\.0\.0\.1:\d+")
        assert "publish /game/1 under embargo" in changes and "unpublish /game/1" not in changes
    assert any("release /game/1" in list_changes(origin, r"identity build-7 at \S+") for origin in origins)
    assert any("channel-set /game/stable to /game/1 at its release"
               in list_changes(origin, r"identity build-7 at \S+") for origin in origins)

    origins[0].terminate()
    line_count = origins[0].read_stderr().count("audit:")
    origins[0].restart()
    wait_until(origins[0].is_ready, "the origin to catch up")
    origins[0].terminate()
    assert origins[0].read_stderr().count("audit:") == line_count

"""Restricted prefixes: what a token allows, and every route by which a client could do without one."""
import contextlib
import json
import os
import shutil
import time

import pytest
from harness import DIFF_COMMAND, Content, run_command, run_rankcast, wait_until
from harness.restriction import Console, Restriction
from second_client import Session
from second_client.entitlement import (ACCEPTED, EXPIRED, INVALID, NOT_ENTITLED, UNKNOWN_ISSUER,
                                       WRONG_CONSOLE, EntitledClient, make_proof, read_tagged_hex)

REFUSED = [(NOT_ENTITLED, 0)] * 3


class Store:
    """Two origins and a router that restrict /paid, with one restricted and one public file."""

    def __init__(self, network):
        self.network = network
        self.keys = Restriction(network, "/paid")
        network.start_origins(2, *self.keys.trust_arguments)
        self.router = network.start_router("--threads", 2, *self.keys.trust_arguments)
        self.game = network.create_content(2_000_000, "/paid/game/1")
        self.content_id = self.keys.publish_content(self.game)
        self.public_file = network.publish_content(1000, "/free/demo")
        self.console = Console(self.keys, "/paid/game")
        self.start_fetch(self.game, *self.console.arguments).wait_for_success()

    def start_fetch(self, content, *arguments, via=None, **options):
        return self.network.start_fetch(content, [via or self.router], *self.keys.trust_arguments, *arguments,
                                        **options)

    def assert_refused(self, content, *arguments, cause, **options):
        fetch = self.start_fetch(content, *arguments, **options)
        fetch.wait_for_exit(8)
        assert f"{content.name} is restricted: {cause}" in fetch.read_stderr()
        assert not fetch.output_path.exists()

    def list_names(self, prefix, *arguments, via=None):
        listing = json.loads(run_rankcast("list", prefix, "--via", (via or self.router).address, "--json",
                                          *arguments).stdout)
        return [row.get("channel", row["name"]) for row in listing["publications"] + listing["channels"]]

    @contextlib.contextmanager
    def connect_client(self, target=None):
        with contextlib.closing(Session((target or self.router).address)) as session:
            session.perform_handshake()
            yield EntitledClient(session)

    def is_served_without_token(self, target, content_id=None):
        with self.connect_client(target) as client:
            return client.is_generation_served(content_id or self.content_id)


def read_credentials(console):
    return read_tagged_hex(console.token_path), read_tagged_hex(console.key_path)


def make_expired_console(keys):
    console = Console(keys, lifetime_s=1)
    time.sleep(1.1)
    return console


@pytest.fixture
def store(network):
    return Store(network)


@pytest.mark.parametrize("route", ["router", "origin", "tcp"])
def test_fetch_needs_a_current_token_for_this_console_and_name(store, route):
    via = {"router": lambda: store.router, "origin": lambda: store.network.origins[0],
           "tcp": lambda: store.network.start_tcp_relay(store.router)}[route]()
    store.start_fetch(store.game, *store.console.arguments, via=via).wait_for_success()
    store.start_fetch(store.public_file, via=via).wait_for_success()
    foreign_keys = Restriction(store.network, "/paid")
    for arguments, cause in [
            ([], "no token was given"),
            (make_expired_console(store.keys).arguments, "the token has expired"),
            (Console(foreign_keys).arguments, "the server does not trust the token's issuer"),
            (Console(store.keys, "/paid/gam").arguments, "the token is valid only for /paid/gam"),
            (["--token", store.console.token_path, "--console-key", Console(store.keys).key_path],
             "no token is available: the token was issued for another console key")]:
        store.assert_refused(store.game, *arguments, cause=cause, via=via)


def test_refusal_does_not_show_whether_a_name_exists(store):
    missing_content = Content("/paid/game/2", None)
    store.assert_refused(missing_content, cause="no token was given")
    store.start_fetch(missing_content, *store.console.arguments).wait_for_exit(4)


@pytest.mark.parametrize("is_proven", [False, True])
def test_only_a_token_lists_describes_and_verifies(store, is_proven):
    trust = ["--trust", store.network.keys.public_key, *store.keys.trust_arguments]
    arguments = trust if is_proven else []
    assert store.list_names("/", *arguments) == [store.public_file.name]
    assert store.list_names("/paid/game", *arguments, *store.console.arguments) == [store.game.name]
    via = ["--via", store.router.address]
    for console in (store.console, Console(store.keys)):
        assert store.list_names("/", *arguments, *console.arguments) == [store.public_file.name,
                                                                         store.game.name]
    assert ("/paid is restricted" in run_rankcast("list", *via, *arguments).stderr) == is_proven
    run_rankcast("list", "/paid", *via, *arguments, *store.console.arguments, expected_code=8)
    for command in (["list", "/paid/game", *arguments], ["info", store.game.name, *arguments],
                    ["verify", store.game.path, store.game.name, *trust]):
        run_rankcast(*command, *via, expected_code=8)
        run_rankcast(*command, *via, *store.console.arguments)


@pytest.mark.parametrize("route", ["router", "origin"])
def test_server_refuses_names_and_cached_content_ids(store, route):
    target = store.router if route == "router" else store.network.origins[0]
    token, key = read_credentials(store.console)
    other_token, other_key = read_credentials(Console(store.keys, "/paid/gamf"))
    for credentials, expected_status in [
            (None, None),
            (read_credentials(make_expired_console(store.keys)), EXPIRED),
            (read_credentials(Console(Restriction(store.network, "/paid"))), UNKNOWN_ISSUER),
            ((other_token, other_key), ACCEPTED),
            ((other_token.replace(b"/paid/gamf", b"/paid/game"), other_key), INVALID),
            ((token, other_key), WRONG_CONSOLE)]:
        with store.connect_client(target) as client:
            assert credentials is None or client.present_token(*credentials) == expected_status
            assert client.query_name(store.game.name) == REFUSED
            assert not client.is_generation_served(store.content_id)
            assert not client.is_generation_served(store.content_id, index=8)  # The hash page.
    with store.connect_client(target) as client:
        assert client.present_token(token, key) == ACCEPTED
        assert client.query_name(store.game.name) == [(0, 1)] * 3
        assert client.is_generation_served(store.content_id)


def test_observed_proof_is_useless_in_another_session(store):
    origin = store.network.origins[0]  # It has one key for all sessions.
    with store.connect_client(origin) as client:
        proof = make_proof(client.request_challenge(), *read_credentials(store.console))
        assert client.send_proof(proof) == ACCEPTED
    with store.connect_client(origin) as client:
        nonce = client.request_challenge()[32:]
        assert client.send_proof(nonce + proof[32:]) == WRONG_CONSOLE
        assert not client.is_generation_served(store.content_id)


def test_session_at_a_new_address_needs_a_new_proof(store):
    relay = store.network.start_relay(store.router, rebind_interval_bytes=100_000)
    with store.connect_client(relay) as client:
        assert client.present_token(*read_credentials(store.console)) == ACCEPTED
        while relay.rebind_count == 0:
            client.is_generation_served(store.content_id)
        assert not client.is_generation_served(store.content_id)
    relay = store.network.start_relay(store.router, loss_rate=0.05, rebind_interval_bytes=500_000)
    store.start_fetch(store.game, *store.console.arguments, via=relay).wait_for_success()
    assert relay.rebind_count > 0


def test_keys_do_not_cross_the_restriction(store):
    network = store.network
    network.start_publish(network.create_content(10, "/paid/other")).wait_for_exit(5)
    network.start_publish(network.create_content(10, "/free/other"), keys=store.keys).wait_for_exit(5)
    network.change_name("channel", "set", "/free/stable", store.game.name, expected_code=5)
    network.start_publish(network.create_content(10, "/free/other"), "--base", store.game.name,
                          *store.keys.trust_arguments).wait_for_exit(8)


def start_blocked_fetch(store, content):
    """Returns once a fetch has a part of the game, and its token has expired while the relay blocks it."""
    for lifetime_s in (2, 8, 32):
        earliest_expiry_time = time.monotonic() + lifetime_s
        console = Console(store.keys, lifetime_s=lifetime_s)
        expiry_time = time.monotonic() + lifetime_s
        relay = store.network.start_relay(store.router, byte_limit=2_000_000)
        fetch = store.start_fetch(content, *console.arguments, via=relay)
        wait_until(lambda: relay.is_blocked() or not fetch.is_running(), "a part of the file")
        # After the expiry, queued answers can still reach the limit, but the fetch already has its refusal.
        if relay.is_blocked() and time.monotonic() < earliest_expiry_time:
            time.sleep(max(0, expiry_time - time.monotonic()))
            return console, relay, fetch
        fetch.kill()
    pytest.fail(fetch.read_stderr())


def test_fetch_renews_its_token_or_resumes_with_a_new_one(store):
    large_file = store.network.create_content(60_000_000, "/paid/game/large")
    store.keys.publish_content(large_file)
    console, relay, fetch = start_blocked_fetch(store, large_file)
    relay.remove_limit()
    fetch.wait_for_exit(8)
    assert "the token has expired" in fetch.read_stderr() and "resume" in fetch.read_stderr()
    console.renew_token()
    report = store.start_fetch(large_file, *console.arguments,
                               output_path=fetch.output_path).wait_for_success()
    assert report["resumed_bytes"] > 0

    console, relay, fetch = start_blocked_fetch(store, large_file)
    console.renew_token()
    relay.remove_limit()
    fetch.wait_for_success()


def test_channels_deltas_embargoes_and_preloads(store):
    network, console = store.network, store.console
    first, second = (Content(f"/paid/game/v{number}", network.make_path("tree")) for number in (1, 2))
    first.path.mkdir()
    (first.path / "data").write_bytes(os.urandom(3_000_000))
    shutil.copytree(first.path, second.path)
    (second.path / "level").write_bytes(os.urandom(300_000))
    content_ids = [store.keys.publish_content(first),
                   store.keys.publish_content(second, "--base", first.name, "--embargo")]
    channel = Content("/paid/game/stable", None)
    store.keys.change_name("channel", "set", channel.name, first.name)
    run_rankcast("prefetch", second.name, "--router", store.router.address, "--network-key",
                 store.keys.network_key)
    store.assert_refused(channel, cause="no token")
    store.assert_refused(second, "--preload", cause="no token")
    run_rankcast("channel", "wait", channel.name, "--after", 0, "--via", store.router.address,
                 *store.keys.trust_arguments, expected_code=8)

    fetch = store.start_fetch(channel, *Console(store.keys, channel.name).arguments)
    fetch.wait_for_exit(8)
    assert f"{channel.name} is restricted: the token is valid only for {channel.name}" in fetch.read_stderr()
    assert first.name not in fetch.read_stderr()
    for prefix, expected_names in ((channel.name, []), ("/paid/game", [channel.name])):
        assert store.list_names(channel.name, *store.keys.trust_arguments,
                                *Console(store.keys, prefix).arguments) == expected_names

    output_path = network.make_path("console") / "game"

    def install_version(content, *arguments):
        fetch = store.start_fetch(content, *console.arguments, *arguments, output_path=output_path)
        fetch.wait_for_exit()
        return json.loads(fetch.read_stdout())["slices_received"]

    install_version(channel)
    assert install_version(second, "--preload") < 1000
    store.keys.change_name("release", second.name)
    store.keys.change_name("channel", "set", channel.name, second.name)
    run_rankcast("channel", "wait", channel.name, "--after", 1, "--via", store.router.address,
                 *store.keys.trust_arguments, *console.arguments)
    assert install_version(channel, "--wait") == 0
    store.keys.change_name("unpublish", first.name)
    shutil.rmtree(output_path.parent)
    install_version(channel)
    run_command(*DIFF_COMMAND, second.path, output_path)
    assert store.list_names("/") == [store.public_file.name]
    assert not any(store.is_served_without_token(store.router, content_id) for content_id in content_ids)


def test_content_is_public_only_while_a_public_name_has_it(store):
    public_copy = Content("/free/copy", store.game.path)
    store.network.start_publish(public_copy).wait_for_exit()
    store.start_fetch(public_copy).wait_for_success()
    store.assert_refused(store.game, cause="no token")
    store.network.run_unpublish(public_copy)
    for target in [store.router, *store.network.origins]:
        store.start_fetch(public_copy, via=target).wait_for_exit(4)
        assert not store.is_served_without_token(target)
    store.start_fetch(store.game, *store.console.arguments).wait_for_success()


def fill_disk_cache(store):
    """Returns a stopped router that has the game on disk, and the options of its cache."""
    cache_directory = store.network.make_path("cache")
    cache_arguments = ["--disk-cache", cache_directory, "--disk-cache-size", "64MiB"]
    router = store.network.start_router(*cache_arguments, *store.keys.trust_arguments)
    store.start_fetch(store.game, *store.console.arguments, via=router).wait_for_success()
    wait_until(lambda: router.get_metric("rankcast_disk_cache_writes_total") >= 9,
               "the 8 data generations and the hash page on disk")
    wait_until(lambda: any(store.game.name.encode() in path.read_bytes()
                           for path in cache_directory.glob("*.records")), "the record on disk")
    router.terminate()
    return router, cache_arguments


@pytest.fixture(params=["current", "0.4.0"])
def uninformed_program(request, network):
    if request.param == "current":
        return network.programs["router"]
    return os.environ.get("RANKCAST_342685E3") or pytest.skip("needs RANKCAST_342685E3")


def test_router_without_the_restriction_serves_nothing_of_it(store, uninformed_program):
    """It starts on the disk cache of a router that has served the content."""
    network = store.network
    _router, cache_arguments = fill_disk_cache(store)
    network.programs["router"] = uninformed_program
    router = network.start_router(*cache_arguments, peers=[store.router])
    store.start_fetch(store.public_file, via=router).wait_for_success()
    assert not store.is_served_without_token(router)
    assert store.list_names("/", "--trust", network.keys.public_key, via=router) == [store.public_file.name]
    assert store.list_names("/paid", via=router) == []
    for arguments in ([], store.console.arguments):
        store.start_fetch(store.game, *arguments, via=router).wait_for_exit(5)


def test_released_programs_refuse_the_restriction_and_fetch_public_names(store):
    program = os.environ.get("RANKCAST_342685E3") or pytest.skip("needs RANKCAST_342685E3")
    run_command(program, "router", "--listen", "127.0.0.1:0", "--network-key", store.keys.network_key,
                *store.keys.trust_arguments, "--peer", store.router.address, expected_code=2)
    store.network.programs["console"] = program
    store.network.fetch_content(store.public_file, [store.router])


def test_restarted_router_keeps_its_disk_cache_restricted_without_origins(store):
    router, _cache_arguments = fill_disk_cache(store)
    for origin in store.network.origins:
        origin.terminate()
    router.restart()
    assert not store.is_served_without_token(router)
    store.assert_refused(store.game, cause="no token", via=router)
    store.start_fetch(store.game, *store.console.arguments, via=router).wait_for_success()
    assert not store.is_served_without_token(router)


def test_token_files_as_users_save_them(store):
    console = Console(store.keys)
    for path in (console.token_path, console.key_path):
        path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().strip() + b" \r\n")
    store.start_fetch(store.game, *console.arguments).wait_for_success()
    assert "/paid" in run_rankcast("token", "show", console.token_path).stdout
    secret = console.key_path.read_text()
    result = run_rankcast("token", "issue", "/paid", "--issuer-key", store.keys.issuer_key, "--console",
                          secret, expected_code=2)
    assert "a console's public key" in result.stderr and secret.strip()[-64:] not in result.stderr
    fetch = store.start_fetch(store.game, "--token", console.token_path, "--console-key", secret)
    fetch.wait_for_exit(2)
    assert "found the key" in fetch.read_stderr() and secret.strip()[-64:] not in fetch.read_stderr()
    store.start_fetch(store.game, "--token", "/dev/stdin", "--console-key", console.key_path, command_prefix=[
        "sh", "-c", 'cat "$0" | "$@"', console.token_path]).wait_for_success()
    fetch = store.network.start_fetch(store.game, [store.router], *console.arguments)
    fetch.wait_for_exit(8)
    assert "the prefix's own publisher.pub (--trust)" in fetch.read_stderr()
    console.token_path.write_bytes(console.token_path.read_bytes()[:-20])
    fetch = store.start_fetch(store.game, *console.arguments)
    fetch.wait_for_exit(2)
    assert "expected a whole token" in fetch.read_stderr()

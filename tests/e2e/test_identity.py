"""Enrolled identities, their roles and their revocation."""
import json
import stat

import pytest
from harness import Keys, run_command, run_rankcast, wait_until
from harness.network import repeat_option


def list_error_reasons(daemon):
    return [error["reason"] for error in daemon.get_status()["service_errors"]]


def run_revoke(network, name, *arguments, network_key=None, **options):
    return run_rankcast("revoke", name, "--origin", network.origins[0].address, "--network-key",
                        network_key or network.keys.network_key, *arguments, **options)


def test_enroll_writes_one_private_file_that_openssl_verifies(network):
    path = network.keys.enroll_node("Edge-1", "router")
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert network.keys.network_key.read_text().strip() not in path.read_text()
    run_command("openssl", "verify", "-CAfile", path, path)
    subject = run_command("openssl", "x509", "-in", path, "-noout", "-subject", "-nameopt", "RFC2253").stdout
    assert subject.strip() == "subject=CN=edge-1,OU=router"

    expected_text = path.read_text()
    for name, role, expected_code in [("edge-2", "router", 6), ("a b", "router", 2), ("edge-2", "client", 2)]:
        run_rankcast("enroll", name, "--role", role, "--network-key", network.keys.network_key,
                     "--output", path, expected_code=expected_code)
    assert path.read_text() == expected_text


@pytest.mark.parametrize("role, command", [
    ("router", "origin --listen 127.0.0.1:0 --store store --trust keys/publisher.pub"),
    ("publisher", "router --listen 127.0.0.1:0 --trust keys/publisher.pub"),
    ("router", "purge --origin {address}"),
    ("router", "prefetch /a --router {address}"),
    ("origin", "unpublish /a --key keys/publisher.key --origin {address}"),
])
def test_identity_outside_its_role_gives_exit_code_2(network, role, command):
    arguments = command.format(address=network.start_origin().address).split()
    result = run_rankcast(*arguments, "--identity", network.keys.enroll_node("node", role),
                          cwd=network.directory, expected_code=2)
    assert f"has the role {role}" in result.stderr


def export_key(network, keys):
    path = network.make_path("network.pub")
    path.write_text(run_rankcast("export-key", "--network-key", keys.network_key).stdout)
    return path


def test_client_with_the_public_key_of_a_network_accepts_only_its_denials(network):
    origins = [network.start_origin("--origin-count", 2) for _ in range(2)]
    router = network.start_router("--threads", 2)
    content = network.create_content(1000)
    publisher_arguments = [*repeat_option("--origin", origins), "--key", network.keys.private_key,
                           "--network-key", network.keys.network_key]
    run_rankcast("publish", content.path, content.name, *publisher_arguments)
    run_rankcast("channel", "set", "/stable", content.name, *publisher_arguments)
    trust_path = export_key(network, network.keys)
    trust_path.write_text(trust_path.read_text() + network.keys.public_key.read_text())

    def run_fetch(name, server, *arguments, **options):
        return run_rankcast("fetch", name, "--via", server.address, "--output", network.make_path("output"),
                            "--state-directory", network.make_path("state"), *arguments, **options)

    run_fetch("/stable", router, "--trust", trust_path)
    for server in [router, origins[0]]:
        listing = run_rankcast("list", "--via", server.address, "--trust", trust_path).stdout
        assert f"/stable -> {content.name}" in listing
    run_fetch(f"{content.name}@{'1' * 64}", router, "--trust", trust_path, expected_code=4)
    run_rankcast("unpublish", content.name, "--force", *publisher_arguments)
    for server in [router, origins[0]]:
        for name in ["/missing", content.name, "/stable"]:
            run_fetch(name, server, "--trust", trust_path, expected_code=4)
            run_rankcast("info", name, "--via", server.address, "--trust", trust_path, expected_code=4)

    other_path = export_key(network, Keys(network.make_path("keys")))
    arguments = ["--trust", network.keys.public_key, "--trust"]
    run_fetch("/missing", router, "--timeout", 1, *arguments, other_path, expected_code=3)
    run_fetch("/missing", router, *arguments, f"{other_path}=/other", expected_code=4)


@pytest.mark.parametrize("options", [["--state-directory"], ["--disk-cache-size", "8MiB", "--disk-cache"]])
def test_router_that_restarts_beside_only_the_revoked_node_refuses_it(network, options):
    origin = network.start_origin()
    core = network.start_router(*options, network.make_path("state"))
    edge = network.start_router(peers=[core], identity=network.keys.enroll_node("edge", "router"))
    run_revoke(network, "edge")
    wait_until(lambda: list(network.directory.glob("*/revoked-nodes/*-edge.revocation")),
               "the core to store the revocation")

    for daemon in [origin, core, edge]:
        daemon.kill()
    core.restart()
    assert core.get_status()["revoked_nodes"] == ["edge"]
    edge.restart()
    wait_until(lambda: "revoked_identity" in list_error_reasons(edge), "the edge to be refused")


def test_revocation_excludes_nodes_and_survives_a_restart_of_all(network):
    enroll_node = network.keys.enroll_node
    origins = [network.start_origin("--origin-count", 2, identity=enroll_node(name, "origin"))
               for name in ["origin-1", "origin-2"]]
    core = network.start_router("--threads", 2, identity=enroll_node("core", "router"))
    edge = network.start_router(peers=[core], identity=enroll_node("edge", "router"))
    content = network.create_content(300_000)
    publisher_identity = enroll_node("ci", "publisher")
    publisher_arguments = [*repeat_option("--origin", origins), "--identity", publisher_identity]
    run_rankcast("publish", content.path, content.name, "--key", network.keys.private_key,
                 *publisher_arguments)
    network.fetch_content(content, [edge])

    run_revoke(network, "core", network_key=Keys(network.make_path("keys")).network_key, expected_code=5)
    run_revoke(network, "ci")
    assert json.loads(run_revoke(network, "EDGE", "--json").stdout)["origins"][0]["confirmed"]
    wait_until(lambda: "revoked_identity" in list_error_reasons(edge), "the edge to be refused")
    wait_until(lambda: len(list(origins[1].store_directory.glob("mirror/*.revocation"))) == 2,
               "the second origin to store both revocations")
    assert "revoked" in run_rankcast("purge", *publisher_arguments, expected_code=5).stderr

    for daemon in [*origins, core, edge]:
        daemon.kill()
    for daemon in [edge, core, origins[1]]:
        daemon.restart()
    wait_until(lambda: "revoked_identity" in list_error_reasons(edge), "the edge to be refused again")
    assert core.get_status()["revoked_nodes"] == ["ci", "edge"]
    drain_arguments = ["--router", core.address, "--identity", publisher_identity, "--timeout", 20]
    assert "revoked" in run_rankcast("drain", *drain_arguments, expected_code=5).stderr
    network.fetch_content(content, [core])

    enroll_node("edge-2", "router").replace(network.keys.network_key.with_name("edge.pem"))
    edge.reload_config()
    network.fetch_content(content, [edge])

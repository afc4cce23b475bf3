"""Consoles whose network passes nothing but tinyproxy, and has no DNS."""
import signal

import pytest

from harness import RANKCAST, run_command, wait_until
from harness.mirror import Mirror, create_certificate

PROXY_ADDRESS = "192.0.2.1:3128"
PROXY_URL = f"http://player:s3cret@{PROXY_ADDRESS}"
ROUTER_ADDRESS = "edge.test:6363"


class ProxiedNetwork:
    """The router listens on the loopback interface of the proxy's namespace, so no console can reach it."""

    def __init__(self, network):
        self.network = network
        self.servers, self.console = network.create_namespace(), network.create_namespace()
        self.servers.add_link("lan", "192.0.2.1/24", self.console, "192.0.2.2/24")
        for namespace, hosts in (self.servers, "127.0.0.1 edge.test"), (self.console, "192.0.2.1 proxy.test"):
            hosts_path = network.make_path("hosts")
            hosts_path.write_text(hosts + "\n")
            namespace.mount_hosts_file(hosts_path)
        network.start_origins(namespace=self.servers)
        self.content = network.publish_content(2_000_000, namespace=self.servers)
        self.router = network.start_router(listen="127.0.0.1:6363", namespace=self.servers)
        self.proxy = network.start_proxy(PROXY_ADDRESS, "ConnectPort 6363\nConnectPort 443\n", self.servers)

    def start_fetch(self, *arguments, path=ROUTER_ADDRESS, **variables):
        return self.network.start_fetch(
            self.content, [path], *arguments, namespace=self.console,
            command_prefix=["env", *(f"{name}={value}" for name, value in variables.items())])


@pytest.fixture
def proxied(network):
    return ProxiedNetwork(network)


def wait_for_problem(fetch, text):
    wait_until(lambda: text in fetch.read_stderr() or not fetch.is_running(), text)
    fetch.send_signal(signal.SIGINT)
    fetch.wait_for_exit(1)
    assert text in fetch.read_stderr()
    assert "s3cret" not in fetch.read_stderr() + fetch.read_stdout()


def test_every_client_command_passes_the_proxy(proxied, network):
    fetches = [proxied.start_fetch(https_proxy=PROXY_URL, no_proxy="other.test"),
               proxied.start_fetch(ALL_PROXY="player:s3cr%65t@proxy.test:3128/"),
               proxied.start_fetch("--proxy", PROXY_URL, https_proxy="http://192.0.2.1:1")]
    for fetch in fetches:
        assert fetch.wait_for_success()["paths"][0]["transport"] == "tcp"
    assert f"CONNECT {ROUTER_ADDRESS} " in proxied.proxy.read_stdout()

    directory = network.create_content(1)
    directory.path.unlink()
    directory.path.mkdir()
    (directory.path / "file").write_text("text")
    network.start_publish(directory, namespace=proxied.servers).wait_for_exit()
    for arguments in [["list"], ["info", directory.name], ["verify", directory.path, directory.name]]:
        run_command(*proxied.console.command_prefix, RANKCAST, *arguments, "--via", ROUTER_ADDRESS, "--proxy",
                    PROXY_URL, "--trust", network.keys.public_key)


def test_problems_name_the_proxy_and_not_its_password(proxied):
    prefix = f"the proxy {PROXY_ADDRESS} answers CONNECT"
    problems = {
        f"{prefix} {ROUTER_ADDRESS} with status 407": proxied.start_fetch(https_proxy=PROXY_ADDRESS),
        f"{prefix} {ROUTER_ADDRESS} with status 40": proxied.start_fetch(https_proxy="x" + PROXY_URL[7:]),
        f"{prefix} edge.test:80 with status 403": proxied.start_fetch(path="edge.test:80",
                                                                      https_proxy=PROXY_URL),
        f"{prefix} for the mirror with status 403": proxied.start_fetch(path="https://edge.test:80",
                                                                        https_proxy=PROXY_URL),
        "the proxy 192.0.2.1:3129 is unreachable": proxied.start_fetch(https_proxy=PROXY_URL[:-1] + "9"),
        "the proxy absent.test:1 has no address: ": proxied.start_fetch(https_proxy="a:s3cret@absent.test:1"),
        "the variable https_proxy is ignored": proxied.start_fetch(path="192.0.2.1:1",
                                                                   https_proxy="other" + PROXY_URL[4:]),
        "the proxy URL of the environment is unsupported": proxied.start_fetch(
            path="https://edge.test", https_proxy="other" + PROXY_URL[4:])}
    for text, fetch in problems.items():
        wait_for_problem(fetch, text)
    fetch = proxied.start_fetch("--proxy", "http://player:s3cret/@proxy.test")
    fetch.wait_for_exit(2)
    assert "s3cret" not in fetch.read_stderr()


def test_no_proxy_and_the_option_bypass_the_proxy(proxied):
    for path in ROUTER_ADDRESS, "https://edge.test":
        for fetch in [proxied.start_fetch(path=path, https_proxy=PROXY_URL, no_proxy="example.com, .test"),
                      proxied.start_fetch("--proxy", PROXY_URL, path=path, NO_PROXY="*"),
                      proxied.start_fetch("--proxy", "none", path=path, https_proxy=PROXY_URL)]:
            wait_for_problem(fetch, "resolve")
    assert "Request" not in proxied.proxy.read_stdout()


def test_option_applies_to_mirrors(proxied, network):
    mirror = Mirror(network, create_certificate(network.directory))
    mirror.start_server(listen="127.0.0.1:443", namespace=proxied.servers)
    run_command(*proxied.servers.command_prefix, RANKCAST, "mirror", mirror.directory, "--origin",
                network.origins[0].address, "--trust", network.keys.public_key, "--network-key",
                network.keys.network_key)
    fetch = proxied.start_fetch("--proxy", PROXY_URL, path=mirror, SSL_CERT_FILE=mirror.certificate_path)
    assert fetch.wait_for_success()["mirror_bytes"] > 0
    assert "CONNECT 127.0.0.1:443 " in proxied.proxy.read_stdout()

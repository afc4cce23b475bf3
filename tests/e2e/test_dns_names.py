"""Every command that takes an address works if only a later address of a DNS name does."""
import sys

import pytest

from harness import RANKCAST, run_command

# The namespace has only a loopback interface, and the daemons listen on ::1.
UNUSABLE_ADDRESSES = {"no route": ["192.0.2.1"], "no listener": ["127.0.0.2", "127.0.0.3"]}
PRINT_CLIENT_HELLO = """import socket
print(socket.create_server(("127.0.0.1", 443)).accept()[0].recv(4096).hex())"""


@pytest.mark.parametrize("fault", UNUSABLE_ADDRESSES)
def test_commands_skip_an_unusable_first_address(network, fault):
    namespace, hosts_path = network.create_namespace(), network.make_path("hosts")
    hosts_path.write_text("".join(f"{ip} dual.test\n" for ip in [*UNUSABLE_ADDRESSES[fault], "::1"]))
    namespace.mount_hosts_file(hosts_path)
    origins = [f"dual.test:{origin.port}"
               for origin in network.start_origins(listen="[::1]:0", namespace=namespace)]
    trust_arguments = ["--trust", network.keys.public_key]
    key_arguments = ["--network-key", network.keys.network_key]
    network.start_daemon("router", "--listen", "[::1]:6363", "--admin", "[::1]:6363", "--peer", origins[0],
                         *trust_arguments, *key_arguments, namespace=namespace)
    router = "dual.test:6363"

    content = network.publish_content(100_000, origins=origins, namespace=namespace)
    assert network.fetch_content(content, [router], namespace=namespace)["paths"][0]["router"] == "[::1]:6363"
    for arguments in [["list", "--origin", router],
                      ["verify", content.path, content.name, "--origin", router, *trust_arguments],
                      ["prefetch", content.name, "--router", router, *key_arguments],
                      ["status", router]]:
        run_command(*namespace.command_prefix, RANKCAST, *arguments)


def test_tls_server_name_omits_the_dot_of_an_absolute_name(network):
    namespace, hosts_path = network.create_namespace(), network.make_path("hosts")
    hosts_path.write_text("127.0.0.1 cdn.test. cdn.test\n")
    namespace.mount_hosts_file(hosts_path)
    server = network.start_process(sys.executable, "-c", PRINT_CLIENT_HELLO, namespace=namespace)
    network.start_fetch(network.create_content(1), ["cdn.test.:443"], namespace=namespace)
    server.wait_for_exit()
    assert b"\x00\x08cdn.test" in bytes.fromhex(server.read_stdout())

"""A network of real processes in one temporary directory."""
import contextlib
import dataclasses
import filecmp
import itertools
import json
import os
import re
from pathlib import Path

from tests.promises.witnesses import remove_witnesses

from .capture import Capture
from .namespace import Namespace
from .ports import find_free_address
from .processes import RANKCAST, Daemon, Process, run_command, run_rankcast, wait_until
from .relay import Relay
from .tcp_relay import TcpRelay


def repeat_option(option, targets):
    """Returns `option` with the address of each target, which is a Daemon, a Relay or a string."""
    return [word for target in targets for word in (option, getattr(target, "address", target))]


class Keys:
    def __init__(self, directory):
        run_rankcast("keygen", directory)
        self.private_key = directory / "publisher.key"
        self.public_key = directory / "publisher.pub"
        self.network_key = directory / "network.key"

    def enroll_node(self, name, role):
        """Returns the path of the new identity file."""
        path = self.network_key.with_name(f"{name}.pem")
        run_rankcast("enroll", name, "--role", role, "--network-key", self.network_key, "--output", path)
        return path


@dataclasses.dataclass
class Content:
    name: str
    path: Path


class Fetch(Process):
    def __init__(self, arguments, output_stem, content, output_path):
        super().__init__(arguments, output_stem)
        self.content = content
        self.output_path = output_path

    def wait_for_success(self):
        """Compares the output with the published file, and returns the JSON report."""
        self.wait_for_exit()
        assert filecmp.cmp(self.content.path, self.output_path, shallow=False)
        return json.loads(self.read_stdout())


class Network(contextlib.ExitStack):
    """Owns processes, relays and namespaces. Extra positional arguments go to the rankcast command."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.keys = Keys(directory / "keys")
        self.origins = []
        self._store_directories = []
        self.callback(remove_witnesses, self._store_directories)
        self.programs = dict.fromkeys(["origin", "router", "publisher", "console"], RANKCAST)
        self._numbers = itertools.count(1)

    def make_path(self, stem):
        return self.directory / f"{stem}-{next(self._numbers)}"

    def start_process(self, *arguments, namespace=None, process_class=Process, **options):
        command_prefix = namespace.command_prefix if namespace else []
        process = process_class([*command_prefix, *arguments], self.make_path("process"), **options)
        self.callback(self._end_process, process)
        return process

    @staticmethod
    def _end_process(process):
        process.kill()
        log = process.read_stderr()
        print("$", *process.arguments, f"\n{log[-4000:]}")  # pytest shows this only for a failed test.
        assert not re.search(r"Sanitizer|runtime error:|assertion failed", log)

    def start_daemon(self, role, *arguments, namespace=None):
        """Starts a daemon with no arguments but the given ones."""
        daemon = self.start_process(self.programs[role], role, *arguments, namespace=namespace,
                                    process_class=Daemon)
        daemon.wait_until_ready()
        return daemon

    def _start_node(self, role, arguments, peers=None, listen=None, keys=None, identity=None, namespace=None):
        listen = listen or find_free_address()
        keys = keys or self.keys
        credentials = ["--identity", identity] if identity else ["--network-key", keys.network_key]
        return self.start_daemon(
            role, "--listen", listen, "--admin", "127.0.0.1:0", "--trust", keys.public_key, *credentials,
            *repeat_option("--peer", self.origins if peers is None else peers), *arguments,
            namespace=namespace)

    def start_origin(self, *arguments, store_directory=None, **options):
        """Takes the options `peers` (default: all origins), `listen`, `keys`, `identity` and `namespace`."""
        store_directory = store_directory or self.make_path("store")
        self._store_directories.append(Path(store_directory))
        origin = self._start_node("origin", ["--store", store_directory, *arguments], **options)
        origin.store_directory = store_directory
        self.origins.append(origin)
        return origin

    def start_origins(self, count=2, *arguments, **options):
        return [self.start_origin("--origin-count", count, *arguments, **options) for _ in range(count)]

    def start_router(self, *arguments, **options):
        """Takes the same options as start_origin()."""
        return self._start_node("router", arguments, **options)

    def start_named_routers(self):
        """Starts two origins, a parent and its two children. Returns the routers by their identities."""
        self.start_origins()
        routers = {}
        for name in ["parent", "edge-1", "edge-2"]:
            routers[name] = self.start_router("--threads", 2, peers=[routers["parent"]] if routers else None,
                                              identity=self.keys.enroll_node(name, "router"))
        for router in routers.values():
            wait_until(router.is_ready, "the router to be ready")
        return routers

    def start_relay(self, target, **options):
        return self.enter_context(contextlib.closing(Relay(target.address, **options)))

    def start_tcp_relay(self, target, **options):
        relay = TcpRelay(find_free_address(), target.address, **options)
        return self.enter_context(contextlib.closing(relay))

    def start_proxy(self, address, settings="", namespace=None):
        """Starts tinyproxy, which accepts the credentials player:s3cret, and logs to stdout."""
        host, port = address.split(":")
        path = self.make_path("tinyproxy")
        path.write_text(f"Listen {host}\nPort {port}\nTimeout 600\nBasicAuth player s3cret\n{settings}")
        proxy = self.start_process("tinyproxy", "-d", "-c", path, namespace=namespace)
        wait_until(lambda: "Accepting connections" in proxy.read_stdout(), "tinyproxy to listen")
        return proxy

    def create_namespace(self):
        return self.enter_context(contextlib.closing(Namespace()))

    def start_capture(self, namespace, interface_name):
        """Captures the UDP traffic of an interface in one of this network's namespaces."""
        capture = self.start_process("dumpcap", "-q", "-B", 64, "-i", interface_name, "-f", "udp",
                                     namespace=namespace, process_class=Capture)
        wait_until(lambda: "File:" in capture.read_stderr(), "the capture to start")
        return capture

    def create_content(self, size_bytes, name=None):
        """Writes a random file without publishing it."""
        path = self.make_path("content")
        path.write_bytes(os.urandom(size_bytes))
        return Content(name or f"/test/{path.name}", path)

    def start_publish(self, content, *arguments, origins=None, keys=None, namespace=None, component="game"):
        """A directory gets the statement of `component`, unless that is None or the release lacks them."""
        keys = keys or self.keys
        origin_arguments = repeat_option("--origin", origins or self.origins)
        has_statements = self.programs["publisher"] in (RANKCAST, os.environ.get("RANKCAST_FE78E7EC"))
        if component and os.path.isdir(content.path) and has_statements:
            arguments += ("--product", "starfall", "--component", component)
        return self.start_process(
            self.programs["publisher"], "publish", content.path, content.name, *origin_arguments, "--key",
            keys.private_key, "--network-key", keys.network_key, "--json", *arguments, namespace=namespace)

    def publish_content(self, size_bytes, name=None, **options):
        """Publishes a new random file, by default to all origins, and returns its Content."""
        content = self.create_content(size_bytes, name)
        self.start_publish(content, **options).wait_for_exit()
        return content

    def change_name(self, *arguments, **options):
        """Runs a command of the publisher with all origins."""
        return run_command(self.programs["publisher"], *arguments, *repeat_option("--origin", self.origins),
                           "--key", self.keys.private_key, "--network-key", self.keys.network_key, **options)

    def run_unpublish(self, content, *arguments, **options):
        return self.change_name("unpublish", content.name, *arguments, **options)

    def start_fetch(self, content, paths, *arguments, output_path=None, keys=None, namespace=None,
                    command_prefix=()):
        """Fetches over `paths`. By default, the output is the only file in a new directory."""
        output_path = output_path or self.make_path("fetch") / "output"
        output_path.parent.mkdir(exist_ok=True)
        return self.start_process(
            *command_prefix, self.programs["console"], "fetch", content.name, *repeat_option("--via", paths),
            "--trust", (keys or self.keys).public_key, "--output", output_path, "--json", *arguments,
            namespace=namespace, process_class=Fetch, content=content, output_path=output_path)

    def fetch_content(self, content, paths, *arguments, **options):
        """Fetches, compares the output with the published file, and returns the JSON report."""
        return self.start_fetch(content, paths, *arguments, **options).wait_for_success()

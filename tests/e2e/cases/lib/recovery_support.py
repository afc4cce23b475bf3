"""Shared code of the cases on "Restore all origins" of docs/recovery-guide.md."""

import shutil
import subprocess
import time

from harness import create_network, hash_file, require_condition, require_success, wait_until
from operations import get_status, run_fetch, start_rankcast, stop_daemon, wait_until_ready

REPORT_DELAY_S = 3  # Routers reconnect and report their records within this time.


class RestoreStudio:
    """A full mesh of origins and one router. All nodes trust the keys in `key_directories`."""

    def __init__(self, origin_count=3, key_directories=("keys",)):
        self.network = create_network()
        self.binary, self.key_directories = self.network.binary, key_directories
        for directory in key_directories[1:]:
            subprocess.check_output([self.binary, "keygen", directory, "--network-key=keys/network.key"])
        self.trust_settings = {"trust": [f"{directory}/publisher.pub" for directory in key_directories]}
        self.origins = self.network.start_origins(origin_count, self.trust_settings)
        self.router = self.network.start_router("edge", self.origins, self.trust_settings)
        self.labels_by_sha256 = {}
        wait_until_ready(*self.origins, self.router)

    def start_command(self, *arguments, key_directories=("keys",), origins=None, timeout_s=15):
        return start_rankcast(
            self.binary,
            *arguments,
            *(["--quiet"] if arguments[0] == "publish" else []),
            *(f"--origin={origin}" for origin in origins or self.origins),
            *(f"--key={directory}/publisher.key" for directory in key_directories),
            "--network-key=keys/network.key",
            f"--timeout={timeout_s}",
        )

    def run_command(self, *arguments, **options):
        return self.start_command(*arguments, **options).wait_for_exit()

    def require_command(self, *arguments, **options):
        return require_success(self.run_command(*arguments, **options))

    def publish_file(self, name, *arguments, size_bytes=50_000, **options):
        """Publishes new random bytes, and returns the path of their source."""
        source = self.network.create_source(size_bytes)
        self.labels_by_sha256[hash_file(source)] = name
        self.require_command("publish", source, name, *arguments, **options)
        return source

    def wait_for_replication(self):
        """Returns when all origins have equal record counts, and the router has had time to catch up."""

        def is_replicated():
            stores = [get_status(origin)["store"] for origin in self.origins if origin.process]
            counts = {(store["publication_count"], store["tombstone_count"]) for store in stores}
            return len(counts) == 1 and not any(store["replication_backlog"] for store in stores)

        require_condition(wait_until(is_replicated, 15), "the origins did not replicate their records")
        time.sleep(0.7)

    def back_up_stores(self, backup_name="backup"):
        self.wait_for_replication()
        for origin in self.origins:
            shutil.copytree(origin.store, origin.directory / backup_name)

    def stop_origins(self):
        for origin in self.origins:
            stop_daemon(origin)

    def start_origins(self):
        for origin in self.origins:
            origin.start_process()
        time.sleep(REPORT_DELAY_S)

    def restore_stores(self, backup_name="backup"):
        """Stops all origins, restores their stores, and starts them. With None, it empties the stores."""
        self.stop_origins()
        for origin in self.origins:
            shutil.rmtree(origin.store)
            if backup_name:
                shutil.copytree(origin.directory / backup_name, origin.store)
        self.start_origins()

    def recover_history(self, *arguments):
        """Returns the outcomes by name, and waits until the router has the new records."""
        command = self.require_command("recover-history", *arguments, key_directories=self.key_directories)
        time.sleep(1)
        return get_outcomes(command)

    def resolve_name(self, name, node=None):
        """Fetches `name` on a new console. Returns the published name of the bytes, or "exit N"."""
        directory = self.router.directory / f"console{next(self.network.file_indexes)}"
        directory.mkdir()
        fetch = run_fetch(
            self.binary,
            [node or self.router],
            name,
            directory / "output",
            key_directories=self.key_directories,
        )
        if fetch.exit_code != 0:
            return f"exit {fetch.exit_code}"
        return self.labels_by_sha256.get(hash_file(directory / "output"), "unknown bytes")


def get_outcomes(command):
    return {change["name"]: change["outcome"] for change in command.result.get("changes", [])}

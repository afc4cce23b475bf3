"""The restore profile: after the faults, all origins return to backups, and `recover-history` runs."""
import shutil
import signal
import time

from .commands import Interruption, run_command, run_publisher, run_query
from .faults import back_up_store, record_fault
from .history import Operation
from .name_faults import wait_for_origins
from .workload import Workload

# The time for the routers to reconnect, and to report the records that the origins lack.
REPORT_DELAY_S = 5


class RestoreWorkload(Workload):
    def run_recovery_phase(self) -> None:
        super().run_recovery_phase()
        deployment = self._deployment
        kept_name, withdrawn_name, lost_name = (self._create_name() for _ in range(3))
        for name in (kept_name, withdrawn_name):
            self._change_name("publish", name, "backup")
        self._back_up_origins()
        self._change_name("unpublish", withdrawn_name, "lost")
        self._change_name("publish", lost_name, "lost")
        for edge in deployment.edges:
            run_query(deployment, Operation("list", "/", [edge], "lost", expected_exit_code=0))
        with record_fault(self._history, "restore", "network"):
            self._restore_origins()
            self._change_name("unpublish", kept_name, "restored")
            self._change_name("publish", self._create_name(), "restored")
            self._recover_history()
            wait_for_origins(deployment)
        self._fetch_references([(name, "") for name in self._sources], "recovered")
        self._change_name("publish", lost_name, "recovered")
        self._fetch_references([(lost_name, "")] * len(deployment.edges), "recovered")

    def _change_name(self, kind: str, name: str, phase: str) -> None:
        change = Operation(kind, name, self._deployment.origins, phase, expected_exit_code=0)
        if phase == "restored":
            change.timeout_s, change.expected_exit_code = REPORT_DELAY_S / 2, None
        run_publisher(self._deployment, change,
                      self._create_source(name, 300_000, self._random) if kind == "publish" else None)

    def _find_live_publishes(self) -> list[Operation]:
        return [publish for publish in super()._find_live_publishes() if publish.phase != "lost"]

    def _back_up_origins(self) -> None:
        wait_for_origins(self._deployment)
        for origin in self._deployment.origins:
            daemon = self._deployment.daemons[origin]
            daemon.stop_process(signal.SIGTERM)
            back_up_store(daemon)
            daemon.start_process()
            wait_for_origins(self._deployment)

    def _restore_origins(self) -> None:
        daemons = [self._deployment.daemons[origin] for origin in self._deployment.origins]
        for daemon in daemons:
            daemon.stop_process()
        for daemon in daemons:
            shutil.rmtree(daemon.data_directory)
            shutil.copytree(daemon.backup_directory, daemon.data_directory)
            daemon.start_process()
        time.sleep(REPORT_DELAY_S)

    def _recover_history(self) -> None:
        """The first two commands are killed at a random time. The manual says to repeat them."""
        deployment = self._deployment
        addresses = [deployment.get_link_address("publisher", origin) for origin in deployment.origins]
        for delay_s in [self._random.uniform(0, 0.5), self._random.uniform(0, 1), None]:
            recovery = Operation("recover-history", "", deployment.origins, "recovering", command=[
                deployment.program, "recover-history", f"--key={deployment.directory}/keys/publisher.key",
                f"--network-key={deployment.directory}/keys/network.key",
                *(f"--origin={address}" for address in addresses)])
            run_command(recovery, None if delay_s is None else Interruption(signal.SIGKILL, delay_s))
            self._history.operations.append(recovery)
            if recovery.exit_code == 0:
                return

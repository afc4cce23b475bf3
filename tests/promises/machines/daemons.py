"""The role of an origin's or a router's machine."""
import dataclasses
import signal
import time

from ..deployment import Daemon
from ..history import StoreSnapshot
from ..witnesses import remove_witnesses
from .deployment import CATCH_UP_S, MachineDeployment
from .probes import Prober
from .records import CRASH_DELAY_S, Recorder


def record_store(deployment: MachineDeployment, recorder: Recorder, kind: str) -> None:
    snapshot = StoreSnapshot(deployment.node, time.monotonic(), deployment.hash_stored_files(deployment.node))
    recorder.write_row(kind, dataclasses.asdict(snapshot))


def watch_daemon(deployment: MachineDeployment, prober: Prober, end_s: float) -> None:
    """Returns at the elapsed time `end_s`, or when the daemon has exited by itself."""
    node = deployment.node
    while deployment.settings.get_elapsed_time() < end_s:
        if deployment.daemons[node].has_exited():
            time.sleep(CRASH_DELAY_S)
            return
        if node in deployment.origins and not prober.state.has_caught_up:
            prober.state.has_caught_up = deployment.has_caught_up(node)
        time.sleep(0.1)


def run_daemon(deployment: MachineDeployment, recorder: Recorder, prober: Prober) -> None:
    """An origin records its store before the daemon starts, which would repair it from the other origins."""
    node, settings = deployment.node, deployment.settings
    daemon = Daemon(node, deployment.build_daemon_command(), recorder.directory, deployment.history)
    daemon.data_directory = deployment.directory / node / "data"
    daemon.data_directory.parent.mkdir(exist_ok=True)
    deployment.daemons[node] = daemon
    deployment.callback(daemon.stop_process)
    if node in deployment.origins:
        record_store(deployment, recorder, "boot_snapshot")
    daemon.start_process()
    prober.start()
    watch_daemon(deployment, prober, settings.duration_s + CATCH_UP_S)
    if node in deployment.origins and deployment.has_caught_up(node):
        record_store(deployment, recorder, "store_snapshot")
    watch_daemon(deployment, prober, settings.get_shutdown_time())
    expected_code = None if daemon.has_exited() else 0
    daemon.stop_process(signal.SIGTERM)
    daemon_exit = dataclasses.replace(deployment.history.daemon_exits[-1], expected_code=expected_code)
    recorder.write_row("daemon_exit", dataclasses.asdict(daemon_exit))
    remove_witnesses([daemon.data_directory])

"""Runs one node of the history check on this machine, or merges and checks the records of all machines.

The faults come from outside. After a crash, a power loss or a replacement, repeat the node's command.
"""
import argparse
import sys
from pathlib import Path

from ..report import print_report
from .checker import check_machine_history
from .component_workload import ComponentClient, ComponentPublisher
from .daemons import run_daemon
from .deployment import MachineDeployment, Settings
from .merge import merge_records
from .probes import Prober
from .records import Recorder, read_records
from .workload import ClientWorkload, MachineWorkload, PublisherWorkload

WORKLOADS: dict[str, tuple[type[MachineWorkload], type[MachineWorkload]]] = {
    "names": (PublisherWorkload, ClientWorkload), "crowd": (PublisherWorkload, ClientWorkload),
    "components": (ComponentPublisher, ComponentClient)}


def parse_host(text: str) -> tuple[str, str]:
    node, host = text.split("=")
    return node, host


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.machines", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    run.add_argument("node", help="this machine's node, one of --hosts")
    run.add_argument("--hosts", nargs="+", type=parse_host, required=True, metavar="NODE=HOST",
                     help="publisher, and numbered origins, parents, edges and clients, such as origin0")
    run.add_argument("--start-time", type=float, required=True, help="of the load, in Unix seconds")
    run.add_argument("--duration", type=float, default=240, help="seconds of load, in which all faults end")
    run.add_argument("--seed", type=int, default=1, help="for the contents and the workload")
    run.add_argument("--profile", choices=list(WORKLOADS), default="names",
                     help="names: new and contended names; crowd: consoles that wait at full ports; "
                     "components: updates of directories")
    run.add_argument("--keys", type=Path, required=True, help="a directory from `rankcast keygen`")
    run.add_argument("--data-directory", type=Path, required=True, help="for the store, cache or outputs")
    run.add_argument("--record-directory", type=Path, required=True,
                     help="for the record and the log, on another file system than --data-directory")
    run.add_argument("--listen-host", default="0.0.0.0", help="the local address of all sockets")
    run.add_argument("--program", type=Path, default="build/bin/rankcast", help="the program to check")
    check = commands.add_parser("check", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    check.add_argument("directory", type=Path, help="has copies of the record directories, at any depth")
    check.add_argument("--stall-limit", type=float, default=3,
                       help="longest accepted time in seconds without a new generation on a live path")
    arguments = parser.parse_args()
    if arguments.command == "run" and not {arguments.node, "publisher"} <= dict(arguments.hosts).keys():
        parser.error(f"--hosts must have publisher and {arguments.node}")
    return arguments


def run_node(arguments: argparse.Namespace) -> None:
    settings = Settings(dict(arguments.hosts), arguments.start_time, arguments.duration, arguments.seed,
                        arguments.profile)
    recorder = Recorder(arguments.record_directory, arguments.node, settings)
    with MachineDeployment(arguments.program.resolve(), arguments.data_directory.resolve(), settings,
                           arguments.node, arguments.listen_host) as deployment:
        deployment.copy_keys(arguments.keys)
        prober = Prober(deployment, recorder)
        if arguments.node in deployment.origins + deployment.routers:
            run_daemon(deployment, recorder, prober)
        else:
            prober.start()
            publisher_type, client_type = WORKLOADS[settings.profile]
            workload_type = publisher_type if arguments.node == "publisher" else client_type
            workload_type(deployment, recorder).run_phases()
            settings.sleep_until(settings.get_shutdown_time())
    recorder.write_row("finished", {})


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "run":
        run_node(arguments)
        return 0
    try:
        history = merge_records(read_records(arguments.directory))
    except ValueError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(f"the clocks agree within {history.clock_error_s * 1000:.1f} ms; {len(history.boot_snapshots)} "
          f"starts of origins, {sum(fault.kind == 'wipe' for fault in history.faults)} replaced origins")
    return print_report(history, *check_machine_history(history, arguments.stall_limit))


if __name__ == "__main__":
    sys.exit(main())

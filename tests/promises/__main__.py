"""Records publishes and fetches on real processes under random faults, and checks the promises.

The seed fixes the topology and the random choices of each thread, but not the interleaving.
"""
import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .access_checker import AccessChecker
from .access_workload import AccessWorkload
from .checker import Checker
from .component_checker import ComponentChecker
from .component_workload import ComponentWorkload
from .crowd_checker import CrowdChecker
from .crowd_workload import LINK_BITS_PER_S, PORT_BITS_PER_S, CrowdWorkload
from .deployment import Deployment
from .history import History, read_history, write_history
from .name_workload import NameWorkload
from .release_checker import ReleaseChecker
from .release_workload import ReleaseWorkload
from .report import print_report
from .restore_checker import RestoreChecker
from .restore_workload import RestoreWorkload
from .workload import Workload

PROFILES: dict[str, tuple[type[Workload], type[Checker]]] = {
    "transfers": (Workload, Checker), "names": (NameWorkload, Checker),
    "releases": (ReleaseWorkload, ReleaseChecker), "crowd": (CrowdWorkload, CrowdChecker),
    "components": (ComponentWorkload, ComponentChecker), "access": (AccessWorkload, AccessChecker),
    "restore": (RestoreWorkload, RestoreChecker)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="for the topology, workload and faults")
    parser.add_argument("--profile", choices=list(PROFILES), default="transfers",
                        help="transfers: many names of many sizes; names: a few contended names; "
                        "releases: directories, deltas, channels and embargoes; "
                        "crowd: consoles that wait at full ports; "
                        "components: several components in one directory; "
                        "access: tokens and a faulty mirror; restore: all origins return to backups")
    parser.add_argument("--full-disks", action="store_true",
                        help="with --profile names, also fill the origins' disks; "
                        "it mounts file systems, so run it as root under `unshare --mount`")
    parser.add_argument("--duration", type=float, default=30, help="seconds of load with faults")
    parser.add_argument("--concurrent-faults", type=int, default=4, help="most faults at one time")
    parser.add_argument("--stall-limit", type=float, default=3,
                        help="longest accepted time in seconds without a new generation on a live path")
    parser.add_argument("--program", type=Path, default="build/bin/rankcast", help="the program to check")
    parser.add_argument("--keep", action="store_true", help="keep the history, logs and stores of a pass too")
    parser.add_argument("--history", type=Path, help="check this history.json instead of recording one")
    return parser.parse_args()


def record_history(arguments: argparse.Namespace, directory: Path) -> History:
    history = History(arguments.seed, profile=arguments.profile)
    if arguments.profile == "crowd":
        history.port_bits_per_s, history.link_bits_per_s = PORT_BITS_PER_S, LINK_BITS_PER_S
    is_contended = arguments.profile == "names"
    with Deployment(arguments.program.resolve(), directory, history,
                    max_origin_count=5 if is_contended else 4,
                    has_origin_links=not is_contended or arguments.seed % 3 != 0) as deployment:
        deployment.callback(write_history, history, directory / "history.json")
        if arguments.full_disks:
            deployment.mount_origin_disks()
        deployment.start_processes()
        workload = PROFILES[arguments.profile][0](deployment)
        workload.run_fault_phase(arguments.duration, arguments.concurrent_faults)
        workload.run_recovery_phase()
        for origin in deployment.origins:
            workload.run_single_origin_phase(origin)
        for daemon in deployment.daemons.values():
            daemon.stop_process(signal.SIGTERM)
    return history


def check_history(history: History, stall_limit_s: float) -> int:
    checker = PROFILES[history.profile][1](history, stall_limit_s)
    return print_report(history, checker, checker.find_violations())


def main() -> int:
    arguments = parse_arguments()
    if arguments.history:
        return check_history(read_history(arguments.history), arguments.stall_limit)
    directory = Path(tempfile.mkdtemp(prefix=f"rankcast-promises-{arguments.seed}-"))
    history = record_history(arguments, directory)
    exit_code = check_history(history, arguments.stall_limit)
    if exit_code or arguments.keep:
        print(f"history.json, the logs and the stores are in {directory}")
    else:
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())

"""Operator procedures from docs/deployment.md and docs/name-history.md, on top of harness.py."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from harness import Command, require_condition, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"


def get_release_binary(variable_name):
    """Returns the `rankcast` program of an earlier release. The variable names it or its directory."""
    require_condition(
        variable_name in os.environ, f"set {variable_name} to the rankcast program of that release"
    )
    path = Path(os.environ[variable_name])
    return path / "rankcast" if path.is_dir() else path


def get_admin_response(daemon, path):
    """Returns the HTTP status code and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{daemon.settings['admin']}{path}", timeout=10) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def get_status(daemon):
    return json.loads(get_admin_response(daemon, "/status")[1])


def is_ready(daemon):
    """Applies /readyz, or its conditions for an origin of a release that lacks /readyz."""
    status_code = get_admin_response(daemon, "/readyz")[0]
    if status_code != 404:
        return status_code == 200
    status = get_status(daemon)
    if "store" not in status:
        return bool(status["routes"]) and status["catalog"].get("is_synchronized", True)
    return (
        status.get("voting", {}).get("state", "current") == "current"
        and status["store"]["replication_backlog"] == 0
    )


def wait_until_ready(*daemons, timeout_s=20):
    for daemon in daemons:
        require_condition(
            wait_until(lambda: is_ready(daemon), timeout_s),
            f"{daemon.label} is not ready after {timeout_s} s: {get_admin_response(daemon, '/readyz')}",
        )


def stop_daemon(daemon):
    daemon.kill_process(signal.SIGTERM)


def restart_daemon(daemon, binary=None):
    stop_daemon(daemon)
    daemon.binary = binary or daemon.binary
    daemon.start_process()


def reload_daemon(daemon, **settings):
    daemon.settings.update({key.replace("_", "-"): value for key, value in settings.items()})
    daemon.write_config()
    daemon.process.send_signal(signal.SIGHUP)


def replace_disk(origin):
    """Performs "Replace an origin or its disk" of docs/name-history.md."""
    stop_daemon(origin)
    shutil.rmtree(origin.store)
    origin.start_process()


def start_rankcast(binary, *arguments):
    process = subprocess.Popen(
        [binary, *map(str, arguments), "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    return Command(str(arguments[0]), process, time.monotonic())


def run_rankcast(binary, *arguments):
    return start_rankcast(binary, *arguments).wait_for_exit()


def run_studio_command(
    binary,
    origins,
    *arguments,
    key_directory="keys",
    credentials=("--network-key", "keys/network.key"),
    timeout_s=8,
):
    quiet_arguments = ["--quiet"] if arguments[0] == "publish" else []
    return run_rankcast(
        binary,
        *arguments,
        *quiet_arguments,
        *(f"--origin={origin}" for origin in origins),
        "--key",
        f"{key_directory}/publisher.key",
        *credentials,
        "--timeout",
        timeout_s,
    )


def start_fetch(binary, routers, name, output, *arguments, key_directories=("keys",), timeout_s=8):
    return start_rankcast(
        binary,
        "fetch",
        name,
        "--quiet",
        "--output",
        output,
        *arguments,
        *(f"--via={router}" for router in routers),
        *(f"--trust={directory}/publisher.pub" for directory in key_directories),
        "--timeout",
        timeout_s,
    )


def run_fetch(*arguments, **options):
    return start_fetch(*arguments, **options).wait_for_exit()


def enroll_node(binary, name, role, key_directory="keys"):
    """Returns the path of a new identity file."""
    path = f"{key_directory}/{name}.pem"
    subprocess.run(
        [
            binary,
            "enroll",
            name,
            "--role",
            role,
            "--network-key",
            f"{key_directory}/network.key",
            "--output",
            path,
        ],
        check=True,
        capture_output=True,
    )
    return path


def assign_identity(binary, daemon, key_directory="keys", name=None):
    daemon.settings.pop("network-key", None)
    daemon.settings["identity"] = enroll_node(binary, name or daemon.label, daemon.role, key_directory)


def read_tree(root):
    return {
        str(path.relative_to(root)): path.read_bytes()
        for path in sorted(Path(root).rglob("*"))
        if path.is_file() and not path.relative_to(root).parts[0].startswith(".rankcast")
    }

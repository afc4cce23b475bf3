"""Helpers of the end-to-end tests."""
from .namespace import Namespace
from .network import Content, Keys, Network
from .processes import (BUILD_DIRECTORY, DIFF_COMMAND, PORTABLE_RECORDS_NAME, RANKCAST, SOURCE_DIRECTORY,
                        TIMEOUT_S, Daemon, Process, is_process_running, run_command, run_rankcast, wait_until)
from .relay import Relay

__all__ = [
    "BUILD_DIRECTORY", "DIFF_COMMAND", "PORTABLE_RECORDS_NAME", "RANKCAST", "SOURCE_DIRECTORY", "TIMEOUT_S",
    "Content", "Daemon", "Keys", "Namespace", "Network", "Process", "Relay", "is_process_running",
    "run_command", "run_rankcast", "wait_until",
]

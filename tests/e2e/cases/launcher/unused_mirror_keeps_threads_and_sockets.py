"""A mirror's threads and sockets outlive the removal of its path, and the 30 s for which a Client keeps a
connection.

Promises (include/rankcast/fetch.hpp): a Client keeps a connection "open for 30 s", and a fetch has "one
network thread, up to four disk threads, and up to eight that hash local files" (docs/library.md).
Triggers: (1) a fetch from a mirror through a Client succeeds, and 35 s pass; (2) a running fetch replaces its
mirror path ten times, as a launcher does at each change of the network.
Expected: after (1), no additional thread and no TCP connection; in (2), at most 12 more threads and 40 more
descriptors than before the replacements. CONTROL=1 uses a router instead.
"""

import os
import subprocess
import time

from client_library import OK, RUNNING, create_client
from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import LauncherFetch, export_mirror, remove_proxy_variables, start_mirror_server

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
network.publish_content(60_000_000, origins)
export_mirror(network, origins)
url = start_mirror_server(network, directives="limit_rate 400k;")
unlimited_url = start_mirror_server(network)
is_control = os.environ.get("CONTROL") == "1"


def count_threads():
    return len(os.listdir("/proc/self/task"))


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))


client, initial_thread_count = create_client(), count_threads()
with LauncherFetch(NAME, [origins[0] if is_control else unlimited_url], "first", client=client) as fetch:
    require_condition(fetch.wait_for_outcome() == OK, f"the fetch has ended with {fetch.format_outcome()}")
time.sleep(35)
idle_thread_count = count_threads() - initial_thread_count
connection_count = subprocess.check_output(["ss", "-Htnp"], text=True).count(f"pid={os.getpid()},")

path = origins[0] if is_control else url
with LauncherFetch(NAME, [path], "second", rate_limit_bps=20e6 if is_control else 0) as fetch:
    require_condition(wait_until(fetch.get_downloaded_bytes, 10), "the download has not started")
    thread_count, descriptor_count = count_threads(), count_descriptors()
    for index in range(10):
        fetch.add_path(path)
        fetch.remove_path(index)
        time.sleep(0.4)
    added_thread_count, added_descriptor_count = (
        count_threads() - thread_count,
        count_descriptors() - descriptor_count,
    )
    require_condition(
        fetch.wait_for_outcome(0) == RUNNING, f"the fetch has ended with {fetch.format_outcome()}"
    )

report_result(
    idle_thread_count == connection_count == 0 and added_thread_count <= 12 and added_descriptor_count <= 40,
    (
        f"the Client has {idle_thread_count} threads and {connection_count} TCP connections after 35 s; ten "
        f"replacements have added {added_thread_count} threads and {added_descriptor_count} descriptors"
    ),
)

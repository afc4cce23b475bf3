"""Detects this fault: a procedure of docs/name-history.md loses an acknowledged change.

Beside running publishes and unpublishes, stores are restored from backups that tar, cp and rsync made of the
running origins, and one from a snapshot that is marked. Then an origin is added, every disk is replaced, and
the oldest origin is retired.

Expected: each origin alone serves every published name, and no withdrawn one. ORIGIN_COUNT selects the number
of origins, 3 by default.
"""

import itertools
import os
import shutil
import subprocess
import threading

from harness import create_network, hash_file, report_result, require_condition, wait_until
from operations import replace_disk, stop_daemon, wait_until_ready

ORIGIN_COUNT = int(os.environ.get("ORIGIN_COUNT", "3"))
BACKUP_COMMANDS = ["tar --create --directory {store} . | tar --extract --directory {backup}",
                   "cp -a {store}/. {backup}", "rsync -a {store}/ {backup}"]


def run_changes():
    for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        name, source = f"/game/{index}", network.create_source(600_000)
        if network.publish_file(source, name, list(origins)).exit_code == 0:
            if index % 3 > 0:
                expected_hashes[name] = hash_file(source)
            elif network.unpublish_name(name, list(origins)).exit_code == 0:
                expected_hashes[name] = None
        source.unlink()
        stop_event.wait(0.1)


def finish_step():
    change_count = len(expected_hashes)
    wait_until_ready(*origins, timeout_s=40)
    require_condition(wait_until(lambda: len(expected_hashes) > change_count, 40), "no change succeeds")


def restart_with_count(restarted_origins, origin_count):
    for origin in restarted_origins:
        origin.settings["origin-count"] = origin_count
        origin.restart_process()
        finish_step()


network = create_network()
*origins, added_origin = all_origins = network.add_origins(ORIGIN_COUNT + 1, {"origin-count": ORIGIN_COUNT})
for origin in all_origins:
    origin.settings["peer"] = [peer.address for peer in all_origins]
for origin in origins:
    origin.start_process()
expected_hashes, stop_event = {}, threading.Event()
publisher = threading.Thread(target=run_changes, daemon=True)
publisher.start()
finish_step()

for command, origin in zip(BACKUP_COMMANDS, itertools.cycle(origins)):
    os.mkdir("backup")
    subprocess.run(command.format(store=origin.store, backup="backup"), shell=True, stderr=subprocess.DEVNULL)
    finish_step()
    stop_daemon(origin)
    shutil.rmtree(origin.store)
    shutil.move("backup", origin.store)
    origin.start_process()
    finish_step()

snapshot_origin = origins[-1]
stop_daemon(snapshot_origin)
shutil.copytree(snapshot_origin.store, "snapshot")
snapshot_origin.start_process()
finish_step()
finish_step()
stop_daemon(snapshot_origin)
shutil.rmtree(snapshot_origin.store)
shutil.move("snapshot", snapshot_origin.store)
shutil.rmtree(snapshot_origin.store / "fingerprint")
snapshot_origin.start_process()
finish_step()

added_origin.settings["origin-count"] = ORIGIN_COUNT + 1
added_origin.start_process()
origins.append(added_origin)
finish_step()
restart_with_count(origins[:-1], ORIGIN_COUNT + 1)
for origin in origins:
    replace_disk(origin)
    finish_step()
stop_daemon(origins.pop(0))
restart_with_count(origins, ORIGIN_COUNT)

stop_event.set()
publisher.join()
wait_until_ready(*origins, timeout_s=40)
wrong_names = [name for name, sha256 in expected_hashes.items()
               if sha256 is None and network.fetch_name(name, origins[:1]).exit_code != 4]
for origin in origins:
    stop_daemon(origin)
for origin in origins:
    origin.start_process()
    wrong_names += [name for name, sha256 in expected_hashes.items()
                    if sha256 is not None and network.fetch_name(name, [origin]).sha256 != sha256]
    stop_daemon(origin)
report_result(not wrong_names, f"expected all {len(expected_hashes)} changes to hold; lost {wrong_names}")

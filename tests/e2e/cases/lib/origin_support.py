"""Shared code of the cases on origins and their stores."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import require_condition, require_success, run_tool, wait_until
from operations import stop_daemon, wait_until_ready

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_mesh(origins):
    """Makes every origin a peer of all others, starts them, and waits until all of them vote."""
    for origin in origins:
        origin.settings["peer"] = [peer.address for peer in origins]
        origin.start_process()
    require_condition(wait_until_current(origins), "the origins did not reach the voting state 'current'")


def wait_until_current(origins, timeout_s=10):
    return wait_until(
        lambda: all(origin.get_status()["voting"]["state"] == "current" for origin in origins), timeout_s
    )


def wait_until_replicated(origins, publication_count, timeout_s=20):
    return wait_until(
        lambda: all(
            origin.get_status()["store"]["publication_count"] == publication_count for origin in origins
        ),
        timeout_s,
    )


def list_store_directory(origin, directory_name):
    return sorted(os.listdir(origin.store / directory_name))


def list_data_files(origin):
    return [file_name for file_name in list_store_directory(origin, "content") if file_name.endswith(".data")]


def mount_xfs(directory, size_mib=320):
    """Mounts a new XFS image. The kernel detaches its loop device when the mount namespace ends."""
    image_path = f"{directory}.img"
    run_tool(f"truncate -s {size_mib}M {image_path}")
    run_tool(f"mkfs.xfs -q {image_path}")
    run_tool(f"mount --no-mtab -o loop {image_path} {directory}")


def fill_block_file_system(directory):
    """Appends to a file in the mount point `directory` until a write of one block fails."""
    require_condition(directory.is_mount(), f"{directory} is not a mount point")
    with (directory / "filler").open("ab", buffering=0) as file:
        for size_bytes in (1 << 20, 1 << 16, 4096):
            try:
                while True:
                    file.write(bytes(size_bytes))
            except OSError:
                os.fsync(file.fileno())


def publish_small_names(network, origins, name_count):
    """Publishes one small file under `name_count` names, so that each origin's log has that many entries."""
    source = network.create_source(100)
    with ThreadPoolExecutor(16) as executor:
        for publish in executor.map(
            lambda index: network.publish_file(source, f"/game/assets/{index}", origins, timeout_s=30),
            range(name_count),
        ):
            require_success(publish)


def back_up_stores(origins):
    for origin in origins:
        stop_daemon(origin)
        shutil.copytree(origin.store, origin.directory / "backup")
        origin.start_process()
        wait_until_ready(origin)


def restore_stores(origins):
    """Returns all origins at once to the result of back_up_stores()."""
    for origin in origins:
        origin.kill_process()
        shutil.rmtree(origin.store)
        shutil.copytree(origin.directory / "backup", origin.store)
    for origin in origins:
        origin.start_process()
    wait_until_ready(*origins)


def mount_image(origin):
    """Needs a loop device."""
    run_tool(f"mount --no-mtab -o loop disk.img {origin.directory}")


def copy_image(origin, source_path, destination_path):
    """Stops the origin, and copies its disk image while that is not mounted."""
    stop_daemon(origin)
    run_tool(f"umount --no-mtab {origin.directory}")
    run_tool(f"cp --sparse=always {source_path} {destination_path}")
    mount_image(origin)

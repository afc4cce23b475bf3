"""Mounts file systems for outputs, and runs the rankcast commands that need no network."""

import contextlib
import fcntl
import mmap
import os
import struct
import subprocess
import time
from pathlib import Path

from harness import PUBLISHER_ARGUMENTS, Command, require_success, run_tool
from tree_network import NAME_PREFIX

USER_ID = 1000
USER_PREFIX = f"setpriv --reuid {USER_ID} --regid {USER_ID} --clear-groups"
OTHER_USER_PREFIX = f"setpriv --reuid {USER_ID + 1} --regid {USER_ID + 1} --clear-groups"
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
FORMAT_COMMANDS = {
    "ext4": "mkfs.ext4 -q",
    "xfs": "mkfs.xfs -q",
    "btrfs": "mkfs.btrfs -q",
    "exfat": "mkfs.exfat",
    "ntfs": "mkfs.ntfs -q -f -F",
}
FUSE_DRIVERS = {"exfat": "mount.exfat-fuse", "ntfs": "ntfs-3g"}


class Volume:
    """A file system in a sparse image. Its loop device is released when it is unmounted."""

    def __init__(
        self,
        file_system_type,
        directory,
        size_bytes=400 << 20,
        format_options="",
        mount_options="rw",
        image_directory=".",
    ):
        self.file_system_type, self.directory = file_system_type, Path(directory).absolute()
        self.image = Path(image_directory, f"{self.directory.name}.img").absolute()
        with self.image.open("wb") as file:
            file.truncate(size_bytes)
        subprocess.run(
            [*FORMAT_COMMANDS[file_system_type].split(), *format_options.split(), self.image],
            check=True,
            capture_output=True,
        )
        self.directory.mkdir(parents=True, exist_ok=True)
        self.mount_image(mount_options)

    def mount_image(self, mount_options="rw"):
        device = run_tool(f"losetup --find --show {self.image}").strip()
        driver = FUSE_DRIVERS.get(self.file_system_type, "mount --no-mtab")
        try:
            subprocess.run(
                [*driver.split(), "-o", mount_options, device, self.directory],
                check=True,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        finally:
            run_tool(f"losetup --detach {device}")

    def unmount_image(self):
        run_tool(f"umount --no-mtab {self.directory}")

    def sync_volume(self):
        run_tool(f"sync --file-system {self.directory}")

    def fill_volume(self, free_bytes=0):
        """Uses all space except about `free_bytes` for a file, as another program's download would."""
        reserved_path = self.directory / "reserved"
        reserved_path.write_bytes(bytes(free_bytes))
        with (self.directory / "filler").open("ab", buffering=0) as file:
            for block_bytes in (1 << 20, 4096, 4096):
                self.sync_volume()
                with contextlib.suppress(OSError):
                    while True:
                        file.write(bytes(block_bytes))
        reserved_path.unlink()
        self.sync_volume()

    def corrupt_file(self, path, offset):
        """Flips the bit at `offset` of `path` in the image, while it is unmounted. Btrfs then fails
        reads with EIO."""
        pattern = path.read_bytes()[offset:offset + 256]
        self.unmount_image()
        with self.image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as image:
            position = image.find(pattern)
            while position >= 0:
                image[position] ^= 1
                position = image.find(pattern, position + 1)
        self.mount_image()

    def shut_down_volume(self):
        """Stops all I/O without a flush, so that the image keeps only what a power loss would keep."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def simulate_power_loss(self):
        self.shut_down_volume()
        self.unmount_image()
        self.mount_image()


def start_output_command(trees, kind, output, prefix="", environment=None):
    """`kind` is commit, discard or recover."""
    process = subprocess.Popen(
        [*prefix.split(), trees.network.binary, kind, output, "--json"],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        env={**os.environ, **(environment or {})},
    )
    return Command(kind, process, time.monotonic())


def run_output_command(trees, kind, output, prefix="", environment=None):
    return start_output_command(trees, kind, output, prefix, environment).wait_for_exit()


def publish_single_file(trees, label, content, base_label=None, arguments=()):
    source = Path(f"source-{label.replace('/', '-')}.bin")
    source.write_bytes(content)
    base_arguments = ["--base", f"{NAME_PREFIX}/{base_label}"] if base_label else []
    return require_success(
        trees.network.run_command(
            "publish",
            trees.origins,
            [source, f"{NAME_PREFIX}/{label}", "--quiet", *PUBLISHER_ARGUMENTS, *base_arguments, *arguments],
        )
    )


def find_files_with_content(directory, content):
    return [
        path
        for path in Path(directory).rglob("*")
        if path.is_file() and path.stat().st_size == len(content) and path.read_bytes() == content
    ]

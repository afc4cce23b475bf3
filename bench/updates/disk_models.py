"""The disks that an installation is measured on. They need root."""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

HARD_DISK_BYTES_PER_S = 80e6


class Disk(contextlib.ExitStack):
    """A directory on the host's own disk."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        directory.mkdir(exist_ok=True)

    def drop_caches(self) -> None:
        """Affects only the files below the directory."""
        subprocess.run(["sync", "--file-system", self.directory], check=True)
        for path in filter(Path.is_file, self.directory.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def take_counters(self) -> str:
        return ""

    def measure_pass_time(self, size_bytes: int) -> float:
        """Returns the mean time of a sequential write and of a sequential read."""
        path, start_time = self.directory / "pass", time.monotonic()
        options = ["bs=4M", f"count={size_bytes >> 22}", "status=none"]
        subprocess.run(["dd", "if=/dev/zero", f"of={path}", "oflag=direct", "conv=fsync", *options],
                       check=True)
        subprocess.run(["dd", f"if={path}", "of=/dev/null", "iflag=direct", *options], check=True)
        elapsed_s = time.monotonic() - start_time
        path.unlink()
        return elapsed_s / 2


class HardDisk(Disk):
    """ext4 on a loop device whose backing file is bench/disk_model."""

    def __init__(self, directory: Path, model_program: Path, size_bytes: int, read_ahead_bytes: int) -> None:
        super().__init__(directory)
        image_path, device_path = directory.with_suffix(".image"), directory.with_suffix(".device")
        device_path.touch()
        with image_path.open("wb") as image:
            image.truncate(size_bytes >> 20 << 20)
        self.callback(image_path.unlink)
        subprocess.run(["mkfs.ext4", "-qm0", "-E", "lazy_itable_init=0,lazy_journal_init=0", image_path],
                       check=True)
        self.model = self.enter_context(subprocess.Popen(
            [model_program, image_path, device_path, str(read_ahead_bytes)],
            stdout=subprocess.PIPE, text=True))
        self.callback(self.model.terminate)
        while device_path.stat().st_size == 0:
            if self.model.poll() is not None:
                raise ChildProcessError(f"{model_program} exited {self.model.returncode}")
            time.sleep(0.01)
        self.device = subprocess.check_output(["losetup", "--find", "--show", "--direct-io=on", device_path],
                                              text=True).strip()
        # While the device is open, --detach only sets the autoclear flag, so a killed run leaves no device.
        self.enter_context(open(self.device, "rb"))
        subprocess.run(["losetup", "--detach", self.device], check=True)
        self.mount_volume()
        self.callback(self.unmount_volume)

    def mount_volume(self) -> None:
        subprocess.run(["mount", "--no-mtab", self.device, self.directory], check=True)

    def unmount_volume(self) -> None:
        subprocess.run(["umount", "--no-mtab", self.directory], check=True)

    def drop_caches(self) -> None:
        """Also drops the inodes and directories, as a reboot does."""
        self.unmount_volume()
        self.mount_volume()

    def take_counters(self) -> str:
        self.model.send_signal(signal.SIGUSR1)
        assert self.model.stdout
        return "; " + self.model.stdout.readline().strip()

    def measure_pass_time(self, size_bytes: int) -> float:
        return size_bytes / HARD_DISK_BYTES_PER_S

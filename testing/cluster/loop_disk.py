"""A small file system of a test's own. One of ext4 can lose power."""
import fcntl
import os
import struct
import subprocess
from contextlib import contextmanager

import pytest

# From ext4's header: stop the file system at once, flushing neither its journal nor any data.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
MKFS_OPTIONS = {"ext4": ["-b", "4096", "-m", "0"], "btrfs": []}


class LoopDisk:
    def __init__(self, image, folder):
        self.image, self.folder = image, folder

    def mount(self):
        # A new device each time, since another mount namespace may still hold the stopped file system.
        attached = subprocess.run(["losetup", "--find", "--show", self.image], capture_output=True, text=True)
        if attached.returncode != 0:
            return attached
        device = attached.stdout.strip()
        try:
            # The journal's own timer would save what the program forgot to sync.
            return subprocess.run(["mount", "-o", "commit=600", device, self.folder],
                                  capture_output=True, text=True)
        finally:
            subprocess.run(["losetup", "--detach", device], check=True)  # It goes once it is unmounted.

    def turn_read_only(self):
        """Fails a write of the journal, after which ext4 refuses every write. Reads go on."""
        subprocess.run(["mount", "-o", "remount,errors=remount-ro", self.folder], check=True)
        if subprocess.run(["chattr", "+i", self.image]).returncode != 0:
            pytest.skip("needs a file system with immutable files")
        try:
            subprocess.run("touch x; sync -f .; touch y", shell=True, cwd=self.folder, capture_output=True)
        finally:
            subprocess.run(["chattr", "-i", self.image], check=True)
        if subprocess.run(["touch", self.folder / "z"], capture_output=True).returncode == 0:
            pytest.skip("needs a loop device that fails writes to an immutable file")

    def cut_power(self):
        """Drops what the journal and the page cache hold, and mounts the rest. Close all files first."""
        assert os.path.ismount(self.folder), "this would stop the file system around it"
        root = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(root)
        subprocess.run(["umount", self.folder], check=True)
        self.mount().check_returncode()


@contextmanager
def loop_disk(image, folder, size, kind="ext4"):
    """Skips the test where it cannot be mounted."""
    folder.mkdir(parents=True)
    subprocess.run(["truncate", "--size", size, image], check=True)
    subprocess.run([f"mkfs.{kind}", "-q", *MKFS_OPTIONS[kind], image], check=True)
    disk = LoopDisk(image, folder)
    try:
        mounted = disk.mount()
        if mounted.returncode != 0:
            pytest.skip(f"needs root and a loop device: {mounted.stderr}")
        yield disk
    finally:
        if os.path.ismount(folder):
            subprocess.run(["umount", "--lazy", folder], check=True)
        image.unlink()

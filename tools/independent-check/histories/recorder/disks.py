"""The machines' disks, and what lies on them."""

import fcntl
import hashlib
import os
import struct
import subprocess
from contextlib import suppress
from itertools import islice

from .shell import sh

SIZE, PAGE = 128 << 20, 4096
SMALL = 200_000  # All that a player writes is smaller than this.
SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def digest(data):
    return hashlib.sha256(data).hexdigest()[:24]


def tree(path, skip=None):
    """What is at a path: None, a file's hash, or a folder's paths with theirs."""
    if not path.is_dir():
        return digest(path.read_bytes()) if path.exists() else None
    found = {}
    for top in (it for it in path.iterdir() if it.name != skip):
        for entry in [top, *top.rglob("*")]:
            content = "folder" if entry.is_dir() else digest(entry.read_bytes()) + "x" * bool(entry.stat().st_mode & 0o100)
            found[str(entry.relative_to(path))] = content
    return found


def wrong_bytes(path, true, most=400):
    """The first offsets at which a file is not `true`, or -1 for one that is missing or has another length."""
    found = path.read_bytes() if path.is_file() else None
    if found is None or len(found) != len(true):
        return [-1]
    pages = (at for at in range(0, len(true) * (found != true), PAGE) if found[at : at + PAGE] != true[at : at + PAGE])
    return list(islice((at for page in pages for at in range(page, min(page + PAGE, len(true))) if found[at] != true[at]), most))


def small_files(root):
    """The hashes of all small files, wherever they lie."""
    found = set()
    for folder, _, names in os.walk(root):
        for name in names if not folder.endswith("/evidence") else ():
            with suppress(OSError), open(os.path.join(folder, name), "rb") as file:
                if os.fstat(file.fileno()).st_size < SMALL:
                    found.add(digest(file.read()))
    return found


def write_tree(root, files):
    for name, data in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(data)
        (root / name).chmod(0o755 if name.endswith(".sh") else 0o644)


def sync(*paths):
    for path in paths:
        file = os.open(path, os.O_RDONLY)
        os.fsync(file)
        os.close(file)


class Memory:
    """A disk that is cheap to make, and cannot lose power."""

    can_lose_power = False

    def __init__(self, root, scale=1):
        self.root, self.size = root, SIZE * scale
        root.mkdir()
        sh(f"mount -t tmpfs -o size={self.size} tmpfs {root}")

    def fill(self):
        room = os.statvfs(self.root)
        if room.f_bavail:
            sh(f"mount -o remount,size={(room.f_blocks - room.f_bavail) * room.f_frsize} {self.root} 2>/dev/null || true")

    def make_room(self):
        sh(f"mount -o remount,size={self.size} {self.root}")

    def sync(self):
        pass

    def remove(self):
        sh(f"umount -l {self.root}")


class Ext4:
    """A file system on a loop device. It commits names every second and contents only when asked, so a missing sync shows."""

    can_lose_power = True

    def __init__(self, root, scale=1):
        self.root, self.image = root, root.with_name(root.name + ".img")
        root.mkdir()
        sh(f"truncate -s {SIZE * scale} {self.image}; mkfs.ext4 -q -m0 -b4096 -N8192 {self.image}")
        self.mount()

    def mount(self):
        sh(f"mount -o loop,commit=1,noauto_da_alloc,noinit_itable {self.image} {self.root}")

    def cut_power(self):
        folder = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)
        # A child that is being started holds our descriptors for a moment.
        sh(f"for try in 1 2 3 4 5 6 7 8; do umount {self.root} 2>/dev/null && exit; sleep 0.2; done; umount {self.root}")
        self.mount()

    def fill(self):
        room = os.statvfs(self.root)
        if room.f_bavail:
            with suppress(OSError), open(self.root / "filler", "ab") as filler:
                os.posix_fallocate(filler.fileno(), filler.tell(), room.f_bavail * room.f_frsize)

    def make_room(self):
        (self.root / "filler").unlink(missing_ok=True)
        sync(self.root)  # Or a power cut brings it back, and the history does not know that the disk is full.

    def sync(self):
        subprocess.run(["sync", "-f", self.root], check=True)

    def remove(self):
        sh(f"umount -l {self.root}; rm {self.image}")

"""Runs a program, and sees each system call that it makes on anything under one folder. For x86-64 Linux.

    gate.py FOLDER LOG ACTION CALL PAUSE PROGRAM...

LOG gets a line for each, such as `fsync game/data 2` for the second sync of FOLDER/game/data. At the one whose line is CALL, the
ACTION `fail` gives EIO, and `kill` kills the program. Each waits PAUSE seconds first. strace cannot do this: it counts for each thread, and does not join a name to
the open folder that it is in.
"""

import collections
import ctypes
import errno
import fcntl
import os
import re
import select
import signal
import socket
import struct
import sys
import time

# By how they name a file: with a descriptor, a path, or a folder's descriptor and a path.
BY_DESCRIPTOR = dict(read=0, write=1, fstat=5, lseek=8, pread=17, pwrite=18, flock=73, fsync=74, fdatasync=75, ftruncate=77, fchmod=91)
BY_DESCRIPTOR |= dict(fstatfs=138, getdents=217, fadvise=221, sync_file_range=277, fallocate=285, syncfs=306, copy_file_range=326, preadv2=327)
BY_PATH = dict(open=2, stat=4, lstat=6, access=21, rename=82, mkdir=83, rmdir=84, link=86, unlink=87, readlink=89, chmod=90, statfs=137)
BY_BOTH = dict(openat=257, mkdirat=258, fstatat=262, unlinkat=263, renameat=264, linkat=265, symlinkat=266, readlinkat=267, fchmodat=268)
BY_BOTH |= dict(faccessat=269, utimensat=280, renameat2=316, statx=332, openat2=437, faccessat2=439)
NAMES = {number: name for name, number in (BY_DESCRIPTOR | BY_PATH | BY_BOTH).items()}

AT_FDCWD, RECEIVE, SEND, GO_ON = -100, 0xC0502100, 0xC0182101, 1


def hold_calls():
    """Returns a descriptor from which each of them must then be let through."""
    load_number, if_equal, give, allow, notify = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000
    steps = [(load_number, 0, 0, 0), *((if_equal, len(NAMES) - at, 0, number) for at, number in enumerate(NAMES))]
    steps += [(give, 0, 0, allow), (give, 0, 0, notify)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
    seccomp, set_filter, new_listener = 317, 1, 8
    return ctypes.CDLL(None).syscall(seccomp, set_filter, new_listener, struct.pack("HP", len(steps), ctypes.addressof(code)))


def path_of(thread, name, args):
    args = args[1:] if name == "symlinkat" else args
    start, address = (AT_FDCWD, args[0]) if name in BY_PATH else (ctypes.c_int(args[0]).value, args[1] * (name in BY_BOTH))
    path = os.readlink(f"/proc/{thread}/cwd" if start == AT_FDCWD else f"/proc/{thread}/fd/{start}")
    if address:
        with open(f"/proc/{thread}/mem", "rb") as memory:
            path = os.path.join(path, os.pread(memory.fileno(), 4096, address).split(b"\0")[0].decode())
    return os.path.normpath(path)


def watch(child, calls, folder, log, action, chosen, pause):
    counts, ended = collections.Counter(), os.pidfd_open(child)
    while ended not in select.select([calls, ended], [], [])[0]:
        try:
            fcntl.ioctl(calls, RECEIVE, call := bytearray(80))
        except OSError:
            continue  # Its thread has ended.
        ticket, thread, _, number, _, _, *args = struct.unpack("QIIiIQ6Q", call)
        try:
            path = path_of(thread, NAMES[number], args)
        except OSError:
            path = ""
        answer = 0, GO_ON
        if (path + "/").startswith(folder + "/"):
            # Each trial of a withdrawal has a patch of its own, which names its files.
            name = re.sub("[0-9a-f]{16,}", "PATCH", os.path.relpath(path, folder))
            counts[kind := f"{NAMES[number]} {name}"] += 1
            print(line := f"{kind} {counts[kind]}", file=log, flush=True)
            if pause:
                time.sleep(pause)
            if line == chosen:
                answer = -errno.EIO, 0
                if action == "kill":
                    return os.kill(child, signal.SIGKILL)
        try:
            fcntl.ioctl(calls, SEND, struct.pack("QqiI", ticket, 0, *answer))
        except OSError:
            pass


folder, log, action, chosen, pause, *command = sys.argv[1:]
ours, theirs = socket.socketpair()
if not (child := os.fork()):
    socket.send_fds(theirs, [b"."], [hold_calls()])
    os.execv(command[0], command)
signal.signal(signal.SIGTERM, lambda *_: os.kill(child, signal.SIGTERM))
signal.signal(signal.SIGUSR1, lambda *_: os.kill(child, signal.SIGKILL))
with open(log, "w") as log:
    watch(child, socket.recv_fds(ours, 1, 1)[1][0], folder, log, action, chosen, float(pause))
# Once the program has been waited for, there is nobody to pass a signal on to.
signal.signal(signal.SIGTERM, signal.SIG_IGN)
signal.signal(signal.SIGUSR1, signal.SIG_IGN)
code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
sys.exit(code if code >= 0 else 128 - code)

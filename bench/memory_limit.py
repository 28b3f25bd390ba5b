"""Gives a program less memory than the machine has, page cache included."""

import contextlib
import os
import sys
from pathlib import Path


def own_cgroup() -> Path:
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    paths = {controllers: path for _, controllers, path in lines}
    version_1 = "memory" in paths
    return Path("/sys/fs/cgroup" + ("/memory" + paths["memory"] if version_1 else paths[""]))


def confine(stack: contextlib.ExitStack, parent: Path | None, limit_bytes: int) -> list[object]:
    """Makes a memory cgroup under `parent`, or else under our own, and returns the words that start a command inside it."""
    cgroup = (parent or own_cgroup()) / f"patchswarm-bench-{os.getpid()}"
    cgroup.mkdir()
    stack.callback(cgroup.rmdir)
    limits = [cgroup / "memory.max", cgroup / "memory.limit_in_bytes"]
    limit = next((file for file in limits if file.exists()), None)
    if not limit:
        sys.exit(f"error: {cgroup.parent} gives its children no memory controller; use --cgroup")
    limit.write_text(str(limit_bytes))
    return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroup / "cgroup.procs"]

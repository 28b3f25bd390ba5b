#!/usr/bin/env python3
"""What a real update costs, beside HDiffPatch on the whole tree and xdelta3 on each file.

    pip install hdiffpatch==2.6.0; apt-get install xdelta3 time
    pairs.py WORK [--ours] [PAIR ...]

A PAIR is one of the names below, which is fetched with pip and never run, or a folder that holds old/ and new/.
The update runs over loopback at 100 Mbit/s. --ours leaves the other tools out.
"""
import hashlib
import io
import shutil
import subprocess
import sys
import tarfile
import zipfile
from pathlib import Path

from common import first, hashes, manifest, origin, release, update

# name: package, old version, new version, packing
WHEELS = {
    "panda3d": ("panda3d", "1.10.15", "1.10.16", "folder"),
    "pyside6": ("PySide6-Essentials", "6.9.3", "6.10.0", "folder"),
    "panda3d-tar": ("panda3d", "1.10.15", "1.10.16", "tar"),  # like an uncompressed pak
    "panda3d-zip": ("panda3d", "1.10.15", "1.10.16", "zip"),  # like a pak with each entry compressed
}


def unpack(work, package, version, packing, build, python="3.11"):
    folder = work / f"{package}-{version}"
    if not folder.exists():
        subprocess.run([sys.executable, "-m", "pip", "-q", "download", "--no-deps", "--only-binary", ":all:", "--platform",
                        "win_amd64", "--python-version", python, "-d", folder, f"{package}=={version}"], check=True)
    (wheel,) = folder.glob("*.whl")
    build.mkdir(parents=True)
    if packing == "zip":
        return shutil.copy(wheel, build / "pak")
    with zipfile.ZipFile(wheel) as archive:
        files = {n.replace(version, "V"): archive.read(n) for n in sorted(archive.namelist()) if not n.endswith("/")}
    if packing == "tar":
        with tarfile.open(build / "pak", "w", format=tarfile.GNU_FORMAT) as pak:
            for name, data in files.items():
                entry = tarfile.TarInfo(name)
                entry.size = len(data)
                pak.addfile(entry, io.BytesIO(data))
        return
    for name, data in files.items():
        (build / name).parent.mkdir(parents=True, exist_ok=True)
        (build / name).write_bytes(data)


def rivals(pair):
    """Files with unchanged contents cost them nothing, and neither does a listing."""
    import hdiffpatch
    read = lambda root: {p.relative_to(root): p.read_bytes() for p in sorted(root.rglob("*")) if p.is_file() and not p.is_symlink()}
    old, new = read(pair / "old"), read(pair / "new")
    known, changed = {hashlib.sha256(data).digest() for data in old.values()}, {}
    for path, data in new.items():
        if data and (digest := hashlib.sha256(data).digest()) not in known:
            known.add(digest)
            changed[path] = data
    settings = hdiffpatch.ZStdConfig(level=19, window=23)
    hdiff = len(hdiffpatch.diff(b"".join(old.values()), b"".join(changed.values()), settings, validate=False))
    xdelta = 0
    for path in changed:
        source = ["-B", str(max(len(old[path]), 1 << 20)), "-s", pair / "old" / path] if old.get(path) else []
        command = ["xdelta3", "-e", "-9", "-S", "lzma", "-A=", "-c", *source, pair / "new" / path]
        xdelta += len(subprocess.run(command, check=True, capture_output=True).stdout)
    return hdiff, xdelta


def measure(work, pair, with_rivals):
    out, install = work / "out", work / "install"
    _, cpu, _ = release(pair / "new", [pair / "old"], out)
    shutil.copytree(pair / "old", install, symlinks=True)
    with origin(out):
        events, peak = update(out, install, "--down-mbit", "100")
    assert hashes(install) == hashes(pair / "new")
    delta, index, saved = first(events, "planned")["download_bytes"], manifest(out).stat().st_size, first(events, "saved")
    downloaded = first(events, "phase", phase="applying")["at"]
    size = sum(p.lstat().st_size for p in (pair / "new").rglob("*") if not p.is_dir())
    megabytes = [size, sum(p.stat().st_size for p in out.glob("public/objects/*/*")) - delta, delta, index, saved["swarm_bytes"]]
    cells = [f"{n / 1e6:.2f}" for n in megabytes + list(rivals(pair) if with_rivals else [])]
    print(f"| {pair.name} | {cpu:.0f} | {downloaded:.1f} | {saved['at'] - downloaded:.1f} | {peak:.0f} | {' | '.join(cells)} |", flush=True)
    shutil.rmtree(out)
    shutil.rmtree(install)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    work, names = Path(sys.argv[1]).resolve(), [word for word in sys.argv[2:] if word != "--ours"]
    work.mkdir(parents=True, exist_ok=True)
    print("| pair | CPU-s to release | downloaded at, s | ready after, s | MiB | build, MB | whole | delta | manifest | received | HDiffPatch | xdelta3 |")
    for name in names or WHEELS:
        pair = work / name if name in WHEELS else Path(name).resolve()
        if name in WHEELS and not pair.exists():
            package, old, new, packing = WHEELS[name]
            unpack(work, package, old, packing, pair / "old")
            unpack(work, package, new, packing, pair / "new")
        measure(work, pair, "--ours" not in sys.argv)

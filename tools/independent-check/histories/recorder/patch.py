"""What is launched: a file, a folder, or a release with a delta from an older game."""

import shutil
from pathlib import Path

from ..judge.maths import Manifest
from .disks import tree, write_tree
from .network import PORT

KINDS = "file", "release", "folder"


class Patch:
    skew_s = 0.5
    unlocking: Path | None = None  # The statement that has a sealed release's key.

    def __init__(self, launch, interval_s, scale):
        rng, self.launch, self.interval_s = launch.stream("patch"), launch, interval_s
        self.kind, self.is_open, self.keys = KINDS[launch.seed % 3], launch.seed % 4 == 0, launch.work / "launch"
        self.block_size = rng.choice(["16KiB", "16KiB", "64KiB"]) if scale == 1 else "16KiB" if scale < 1 else "64KiB"

        def noise(least, most):
            return rng.randbytes(int(rng.randint(least, most) * scale))

        self.old = {f"data/{i}.pak": noise(500_000, 1_700_000) for i in range(12)}
        self.old |= {"run.sh": b"old", "empty": b"", "gone/dropped.pak": noise(50_000, 50_000)}
        kept, fresh = int(200_000 * scale), {f"data/{i}.pak": noise(500_000, 1_200_000) for i in range(8)}
        fresh |= {"more/added.pak": noise(900_000, 900_000)}
        self.changed_bytes = sum(map(len, fresh.values()))
        self.new = {name: data for name, data in self.old.items() if not name.startswith("gone")} | {"run.sh": b"new"}
        self.new |= {name: self.old.get(name, b"")[:kept] + data for name, data in fresh.items()}

    def terms(self, out, origins):
        terms = ["--out", out, "--key-interval", f"{self.interval_s}s", "--max-skew", f"{self.skew_s}s", "--block-size", self.block_size]
        return terms + ["--open"] * self.is_open + ["--origin", *(f"{place.ip}:{PORT}" for place in origins)]

    async def publish(self, origins):
        launch, work, terms = self.launch, self.launch.work, self.terms(self.keys, origins)
        terms += ["--deadline", f"{round(0.75 * launch.seconds)}s"] * ("deadline" in launch.extras)
        terms += ["--sealed"] * ("sealed" in launch.extras)
        write_tree(work / "old", self.old)
        write_tree(work / "new", self.new)
        self.source, whole = work / "new", b"".join(self.new[name] for name in sorted(self.new))
        if self.kind == "file":
            self.source = work / "patch.bin"
            self.source.write_bytes(whole)
        truth = tree(self.source)
        if self.kind == "release":
            await launch.command("release", work / "new", "--from", work / "old", "--level", "1", *terms)
            # A copy, since `amend` and `withdraw` write to the folder beside the key, and a wiped source must not find their word.
            self.source, manifest = shutil.copytree(self.keys / "public", work / "public"), work / "public/release.manifest"
            whole = Manifest(manifest.read_bytes()).joined(self.source)
        else:
            await launch.command("publish", self.source, *terms)
            manifest = self.keys / "patch.manifest"
        self.joined = launch.out / "patch.bin"
        self.joined.write_bytes(whole)
        paths = [it for it in (self.source, *self.source.rglob("*")) if it.is_file() and it.suffix != ".statement"]
        self.files = {it.relative_to(self.source): it.read_bytes() for it in paths}
        self.mirrored_statement = work / ("mirror/patch/objects.statement" if self.kind == "release" else "mirror/patch.statement")
        (work / "mirror").mkdir()
        self.copy_to(work / "mirror/patch")
        self.manifest = Path(shutil.copy(manifest, launch.out / "manifest"))
        facts = dict(patch=self.kind, open=self.is_open, T=self.interval_s, S=self.skew_s, changed_bytes=self.changed_bytes)
        facts |= dict(extras=launch.extras, shown=self.shown_in_public())
        launch.note("world", seed=launch.seed, truth=truth, old=tree(work / "old"), **facts)

    def shown_in_public(self):
        """The new files whose names or last bytes can be read in what is published."""
        public = b"".join(self.files.values())
        return [name for name, data in self.new.items() if name.encode() in public or len(data) > 32 and data[-32:] in public]

    def copy_to(self, path):
        if self.source.is_dir():
            shutil.copytree(self.source, path, dirs_exist_ok=True)
        else:
            shutil.copy(self.source, path)

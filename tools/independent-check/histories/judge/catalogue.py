"""One numbering for the objects of all releases, so that a live game's blocks are judged as one patch's are."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from .maths import Manifest


class Catalogue(Manifest):
    """It stands in for a manifest. `kept` has every release's manifest, and all their objects."""

    def __init__(self, kept: Path) -> None:
        self.releases = {it.id.hex(): it for it in (Manifest(path.read_bytes()) for path in kept.rglob("release.manifest"))}
        self.objects = sorted({it for release in self.releases.values() for it in release.objects})
        self.numbers = {it: number for number, it in enumerate(self.objects)}
        self.block_len = max(it.block_len for it in self.releases.values())
        paths = {it.name: it for it in kept.rglob("objects/**/*")}
        self.patch = b"".join(paths[value.hex()].read_bytes().ljust(32 * self.block_len, b"\0") for _, value in self.objects)

    def culprit(self, proof: bytes) -> str:
        for release in self.releases.values():
            with suppress(ValueError):
                return release.culprit(proof)
        raise ValueError("it holds in no release")

    def renumber(self, record: list[dict[str, Any]]) -> None:
        """A peer numbers the objects of its first release, and then the new ones of each that it comes to hold."""
        held: list[int] = []
        for line in record:
            if line["event"] == "up":
                held = []
            elif line["event"] == "hold":
                held = list(dict.fromkeys([*held, *(self.numbers[it] for it in self.releases[line["release"]].objects)]))
            for it in line, line.get("block", {}), *(line["blocks"] if line["event"] == "send" else ()):
                if "generation" in it:
                    it["generation"] = held[it["generation"]]

"""One peer over all its runs, and the client that starts it, steers it and reads its answers."""

import asyncio
import json
import os
import shutil
import signal
import struct
import time
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE

from .disks import small_files, tree, wrong_bytes
from .network import HTTP_PORT, PORT
from .shell import aside

# The attackers among them stand for seeders that have been broken into. Their proofs have a form of their own.
ADMITTED_TO_ALL = "seeder-1", "attacker-2", "attacker-5"


class Peer:
    def __init__(self, launch, name, role, place, disk):
        self.launch, self.name, self.role, self.place, self.disk = launch, name, role, place, disk
        self.state, self.output, self.clock = disk.root / "state", disk.root / "out", launch.work / f"{name}.clock"
        self.is_update = role == "player" and launch.patch.kind == "release"
        self.is_source = role in ("origin", "seeder")
        self.partial = self.output / ".patchswarm/stage" if self.is_update else disk.root / "out.partial"
        self.manifest, self.ticket = shutil.copy(launch.patch.manifest, disk.root / "manifest"), launch.work / f"{name}.ticket"
        self.memory = launch.work / f"{name}.run"  # Its machine's /run, which a power cut empties.
        self.key = self.process = self.watcher = self.progress = None
        self.busy = self.done = self.saved = self.started = self.unconfirmed = self.edited = False
        self.shift, self.argv, self.own = [0, 0], [], set()
        self.set_clock(0, 0)

    def note(self, kind, **fields):
        self.launch.note(kind, node=self.name, **fields)

    def set_clock(self, wall_s, monotonic_s):
        self.shift = [wall_s, monotonic_s]
        file = os.open(self.clock, os.O_WRONLY | os.O_CREAT)
        os.pwrite(file, struct.pack("<qq", *(int(1e6 * it) for it in self.shift)), 0)
        os.close(file)
        self.note("clock", error=wall_s)

    async def enrol(self, argv, **facts):
        launch, patch, records = self.launch, self.launch.patch, self.launch.out / "records" / self.name
        if (seeders := Path(f"{patch.manifest}.seeders")).exists():
            shutil.copy(seeders, f"{self.manifest}.seeders")
        await aside(self.disk.sync)
        self.argv = [*argv, "--state", self.state, "--json", "--listen", f"{self.place.own_ip}:{PORT}"]
        self.argv += ["--record", records / "record.jsonl"]
        records.mkdir(parents=True)
        if self.role != "origin":
            self.key = (await launch.command("identity", "--state", self.state))[1].strip()
        self.argv += await self.admit(argv)
        if self.role != "attacker":
            self.argv += ["--commands", "--clock-shift", self.clock, "--http", f"127.0.0.1:{HTTP_PORT}"]
        self.argv += ["--strict-clock"] * (self.role == "seeder")
        self.note("node", role=self.role, place=self.place.name, nat=self.place.nat, key=self.key, **facts)
        launch.peers.append(self)

    async def admit(self, argv):
        """The arguments that get it into the swarm."""
        patch = self.launch.patch
        if self.role == "origin" or self.role != "attacker" and patch.is_open:
            return []
        is_for_all = self.name in ADMITTED_TO_ALL or "--follow" in argv
        flag = ["--seeder", "--all-releases"] if is_for_all else ["--seeder"] * (self.role == "seeder")
        _, ticket = await self.launch.command("ticket", self.manifest, self.key, "--key", patch.keys / "admission.key", *flag)
        self.ticket.write_text(ticket)
        return ["--ticket", self.ticket]

    def source_argv(self, manifest):
        if self.role == "origin":
            return ["origin", *self.subject(manifest), "--key", self.launch.patch.keys / f"{self.name}.key"]
        return ["seed", *self.subject(manifest)]

    def subject(self, manifest=None):
        """The arguments that say what it fetches or serves."""
        return [manifest or self.manifest] + [self.output] * self.is_source

    @property
    def downloads(self):
        """What a wipe takes, besides the state folder."""
        return [self.partial] + [self.output] * (not self.is_update) if self.role == "player" else []

    @property
    def alive(self):
        return self.process is not None and self.process.returncode is None

    @property
    def contact(self):
        return "--peer", f"{self.key}@{self.place.ip}:{PORT}"

    async def start(self, *more):
        self.saved, self.started, self.unconfirmed, self.progress = False, False, False, None
        argv = self.place.inside([*self.argv, *more])
        statements = [it.read_bytes().hex() for it in self.state.rglob("*.statement*") if it.suffix in (".statement", ".statement-spare")]
        # First, or a late recorder has the judge take this run's record for another's.
        self.note("start", argv=argv, statements=statements)
        self.memory.mkdir(exist_ok=True)
        env = os.environ | dict(RUNTIME_DIRECTORY=str(self.memory))
        self.process = await asyncio.create_subprocess_exec(*argv, stdin=PIPE, stdout=PIPE, stderr=PIPE, limit=1 << 22, env=env)
        self.watcher = self.launch.spawn(self.watch())

    async def watch(self):
        process, errors = self.process, asyncio.ensure_future(self.process.stderr.read())
        async for line in process.stdout:
            try:
                event = json.loads(line)
                name = event["event"]
            except (ValueError, KeyError, TypeError):
                self.note("garbled", line=line.decode(errors="replace"), whole=line.endswith(b"\n"))
                continue
            self.note("event", answer=event | {"answers": len(event["answers"])} if name == "census" else event)
            self.react(name, event)
        self.note("exit", code=await process.wait(), stderr=(await errors).decode(errors="replace")[-2000:])
        if self.role == "player":
            self.look("exit")
        elif self.is_source:
            self.read_copy()

    def react(self, name, event):
        chance = self.launch.chance
        if name == "started":
            self.started = True
        elif name == "progress":
            self.progress = event
        elif name == "unconfirmed":
            self.unconfirmed = True
        elif name == "saved":
            self.saved = True
            self.look("saved")
        elif name == "expelled":
            path = Path(event["proof"])
            self.note("proof_file", culprit=event["culprit"], proof=self.launch.keep_proof(path.read_bytes()) if path.exists() else None)
        elif name == "suspended" and self.role == "player" and chance.random() < 0.4:
            self.order(command="fetch_proof", culprit=chance.choice(event["culprits"]))

    def look(self, moment):
        """Notes what the output holds, and which of the player's own files are anywhere on the disk."""
        kept = sorted(self.own & small_files(self.disk.root)) if self.own else []
        partial = self.partial.exists() or "sealed" in self.launch.extras and self.partial.with_name("download").exists()
        self.note("look", moment=moment, output=tree(self.output, ".patchswarm"), partial=partial, kept=kept)

    def read_copy(self):
        """Notes where a source's copy is not the publisher's."""
        wrong = {
            str((self.output / name).relative_to(self.disk.root)): wrong_bytes(self.output / name, true)
            for name, true in self.launch.patch.files.items()
        }
        self.note("copy", wrong={path: places for path, places in wrong.items() if places})

    def order(self, line=None, **order):
        if self.alive and not self.process.stdin.is_closing():
            self.note("order", order=order or None, line=line)
            self.process.stdin.write((line or json.dumps(order)).encode() + b"\n")

    def signal(self, name):
        if self.alive:
            self.note("signal", signal=name)
            with suppress(ProcessLookupError):
                os.kill(self.process.pid, getattr(signal, "SIG" + name))

    async def end(self, how="KILL"):
        """Ends the process by a signal, an order or the end of its input. One that does not end is killed after 15 s."""
        if how in ("KILL", "TERM", "INT"):
            self.signal(how)
        elif how == "eof" and self.alive:
            self.note("signal", signal="eof")
            self.process.stdin.close()
        else:
            self.order(command=how)
        if not (await asyncio.wait([self.watcher], timeout=15))[0]:
            self.note("hung")
            self.signal("KILL")
            await self.watcher

    async def cut_power(self):
        await self.end()
        await aside(self.disk.cut_power)
        shutil.rmtree(self.memory)
        self.note("power_cut")
        if self.role == "player":
            self.look("power_cut")
        elif self.is_source:
            self.read_copy()

    async def supervise(self):
        """Starts the peer again whenever it has ended unasked, as a launcher or systemd would."""
        await self.start()
        while not self.done:
            await asyncio.sleep(0.1)
            if self.busy or not self.watcher.done() or self.done:
                continue
            if self.role == "player" and self.process.returncode in (0, 11):
                break
            self.busy = True
            await asyncio.sleep(1)
            if self.edited and self.process.returncode == 5 and not self.is_update:
                self.note("repair_asked")
                self.argv, self.edited = [*self.argv, "--repair"], False
            await self.start()
            self.busy = False
        self.done = True

    async def verify(self):
        return (await self.launch.command("verify", self.manifest, "--install", self.output, "--json"))[0]

    async def retire(self):
        """A player that has finished switches its machine off at the wall."""
        if self.role == "player" and self.disk.can_lose_power:
            await self.cut_power()
        if self.is_update:
            self.note("verify", code=await self.verify(), output=tree(self.output, ".patchswarm"))
        self.launch.peers.remove(self)
        await aside(self.disk.remove)

    async def http(self, path):
        sent = time.monotonic()
        try:
            line = self.place.socket()
            await asyncio.wait_for(asyncio.get_running_loop().sock_connect(line, ("127.0.0.1", HTTP_PORT)), 3)
            reader, writer = await asyncio.open_connection(sock=line)
            writer.write(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            head, _, body = (await asyncio.wait_for(reader.read(), 3)).partition(b"\r\n\r\n")
            writer.close()
            status = int(head.split()[1])
        except (OSError, asyncio.TimeoutError, IndexError):
            return self.note("http", path=path, sent=sent, status=None, body=None)
        if path.endswith(".proof"):
            body = self.launch.keep_proof(body) if status == 200 else None
        else:
            body = "\n".join(line for line in body.decode().split("\n") if not line.startswith("#"))
        self.note("http", path=path, sent=sent, status=status, body=body)
        return body

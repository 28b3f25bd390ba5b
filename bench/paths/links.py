"""The lab's own network, lent to any program.

    with Links(programs, scenario) as links:
        links.spawn(0, ["server", "--listen", links.peers[0]["local"]])
        links.spawn(1, ["client", links.peers[0]["public"]]).wait()

`patchswarm-links` builds it with the code that `patchswarm-lab run --net kernel` uses, so NATs,
queues, delay and loss are the same. No namespace has a way out. Needs root and nftables.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path


def write_scenario(scenario, path):
    """The inverse of tomllib, for the little TOML that a scenario uses."""

    def pairs(table):
        return [f"{key} = {text(value)}" for key, value in table.items()]

    def text(value):
        return f"{{ {', '.join(pairs(value))} }}" if isinstance(value, dict) else json.dumps(value)

    tables = [key for key in ("group", "link", "fault") if key in scenario]
    lines = pairs({key: value for key, value in scenario.items() if key not in tables})
    for key in tables:
        for table in scenario[key]:
            lines += ["", f"[[{key}]]", *pairs(table)]
    path.write_text("\n".join(lines) + "\n")
    return path


def lab(programs, verb, scenario, *options):
    """Runs or simulates a scenario, and returns the report."""
    with tempfile.TemporaryDirectory() as folder:
        file, report = write_scenario(scenario, Path(folder, "s.toml")), Path(folder, "r.json")
        argv = [programs / "patchswarm-lab", verb, file, f"--report={report}", *options]
        ended = subprocess.run(argv, capture_output=True, text=True)
        if not report.exists():
            raise RuntimeError(ended.stderr)
        return json.loads(report.read_text())


def enter_core(pid):
    """The command that enters the namespace that joins a lab's homes, which is the first that it makes."""
    files = sorted(Path(f"/proc/{pid}/fd").iterdir(), key=lambda file: int(file.name))
    return ["nsenter", f"--net={next(file for file in files if os.readlink(file).startswith('net:'))}"]


class Links:
    """`peers` are the `plan`'s, each with its `local` and `public` address. `pid` holds the network."""

    def __init__(self, programs, scenario):
        self._folder = tempfile.TemporaryDirectory()
        self.folder = Path(self._folder.name)
        argv = [programs / "patchswarm-links", write_scenario(scenario, self.folder / "s.toml")]
        argv += [f"--seed={scenario['seed']}", f"--folder={self.folder}", "--", "sh", "-c", "echo; cat"]
        self._programs = []
        self._lender = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self._lender.stdout.readline():
            raise RuntimeError("patchswarm-links could not build the network")
        stage = json.loads((self.folder / "stage.json").read_text())
        self.plan, self.pid = stage["plan"], self._lender.pid
        self.patch, self.peers = self.folder / "patch.bin", self.plan["peers"]
        for peer, machine in zip(self.peers, stage["machines"]):
            peer["local"] = machine["listen"].split(":")[0]
            peer["public"] = machine["public"].split(":")[0]
            peer["namespace"] = machine["namespace"]

    def spawn(self, index, argv, **popen_args):
        """Starts a program on a peer's machine. The Popen is the program, and dies with us."""
        enter = ["nsenter", f"--net={self.peers[index]['namespace']}", "setpriv", "--pdeathsig=KILL"]
        self._programs.append(subprocess.Popen([*enter, *argv], **popen_args))
        return self._programs[-1]

    def in_core(self, *argv):
        """Runs a command in the namespace that joins the homes."""
        subprocess.run([*enter_core(self.pid), *argv], check=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for program in self._programs:
            program.kill()
            program.wait()
        self._lender.communicate()
        self._folder.cleanup()

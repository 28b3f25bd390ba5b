"""Types the tutorial into one shell, and then the guide's commands for the service that it has started."""

import os
import re
import shlex
import shutil
from pathlib import Path

from processes import Process, check
from world import TOP, commands_in


def play() -> None:
    build, *steps, stop = re.findall(r"(?s)```sh\n(.*?)```", (TOP / "docs/guide/tutorial.md").read_text())
    operate = [*commands_in("docs/guide/launch-day.md", "Watch it"), *commands_in("docs/guide/logins.md", "Bans")]
    # A clone that has been built already, so that only cargo's line is left out.
    Path("target").mkdir()
    Path("target/quick").symlink_to(Path(shutil.which("patchswarm") or "").parent)
    Path("scripts").symlink_to(TOP / "scripts")
    os.environ |= {"OUT": os.path.abspath("out"), "npm_config_offline": "true"}
    script = "\n".join([re.sub(r"^cargo build .*", "", build), "HOME=$PWD", *steps, *(it.replace("ACCOUNT", "alice") for it in operate), stop])
    Path("typed.sh").write_text(script)
    printed = Process(shlex.join(["bash", "-eu", "typed.sh"])).end()
    expected = re.findall(r"^cat .*# (.*)", script, re.MULTILINE)
    check(expected and re.findall(r"^speed = \d", printed, re.MULTILINE) == expected, f"it does not print {expected}: {printed}")

"""Installs each binding's package in a new project, by the guide's own commands, and builds a program with it."""

import os
import shlex
import shutil
from pathlib import Path

from processes import Process, check
from world import TOP, commands_in

GUIDE = "docs/guide/launchers.md"


def shell(folder: Path, *lines: str) -> None:
    """The guide has the packages in out/ and the examples in bindings/, under $PATCHSWARM."""
    clone = Path("clone").resolve()
    if not clone.exists():
        shutil.copytree(TOP / "bindings", clone / "bindings")
        (clone / "out").symlink_to(os.environ["PACKAGES"])
    folder.mkdir(exist_ok=True)
    quiet = "DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_GENERATE_ASPNET_CERTIFICATE=false"
    offline = "npm_config_offline=true npm_config_update_notifier=false npm_config_audit=false"
    script = "; ".join(["exec >&2", *lines])
    Process(f"env -C {folder} {quiet} {offline} PATCHSWARM={clone} bash -euc {shlex.quote(script)}").end()


def node(program: Path) -> str:
    """Each of these returns the line that runs the program."""
    folder = Path(f"node-{program.stem}")
    shell(folder, *commands_in(GUIDE, "Node"))
    shutil.copy(program, folder / "launcher.mjs")
    check((folder / "node_modules/patchswarm/native").is_dir(), "the package was not installed")
    return f"node {folder}/launcher.mjs"


def check_types() -> None:
    folder, tools = Path("node-types"), Path(os.environ["TYPESCRIPT"], "node_modules")
    options = f"--noEmit --strict --checkJs --allowJs --module nodenext --target es2022 --typeRoots {tools}/@types --types node"
    shell(folder, *commands_in(GUIDE, "Node"), f"cp {TOP}/bindings/node/test/types.mts .")
    shell(folder, f"{tools}/.bin/tsc {options} launcher.mjs types.mts")


def dotnet(program: Path) -> str:
    folder = Path(f"dotnet-{program.stem}")
    shell(folder, f"cp {TOP}/bindings/csharp/nuget.config .", *commands_in(GUIDE, "C# and Unity"))
    shell(folder, f"cp {program} Launcher/Program.cs", "dotnet build Launcher --disable-build-servers -c Release -o built")
    return f"dotnet {folder}/built/Launcher.dll"


def mono(program: Path) -> str:
    """Unity compiles a package's sources as C# 9, and runs them on Mono."""
    folder = Path(f"mono-{program.stem}")
    compile = "csc -nologo -langversion:9 -warnaserror"
    shell(
        folder,
        "tar -xzf $PATCHSWARM/out/dev.patchswarm-*.tgz",
        f"{compile} -target:library -out:Patchswarm.dll package/Runtime/*.cs",
        f"{compile} -r:Patchswarm.dll -r:System.Net.Http.dll -out:Launcher.exe {program}",
        "cp package/Plugins/linux-x64/libpatchswarm_c.so .",
    )
    assets = [it for it in (folder / "package").rglob("*") if it.suffix != ".meta"]
    ids = {Path(f"{it}.meta").read_text().splitlines()[1] for it in assets}
    check(len(ids) == len(assets), "two of the package's files have one id")
    return f"mono {folder}/Launcher.exe"


def c(program: Path) -> str:
    folder, built = Path(f"c-{program.stem}"), Path(shutil.which("patchswarm") or "").parent
    shell(folder, f"cc -O2 -Wall -Werror {program} -I{TOP}/bindings/c/include -L{built} -lpatchswarm_c -Wl,-rpath,{built} -o launcher")
    return f"{folder}/launcher"

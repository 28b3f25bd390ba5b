#!/usr/bin/env python3
"""Times the studio's commands against a MinIO bucket, in a network namespace of its own.

    bench/store/run.py hotfix PATCHSWARM [--earlier PATCHSWARM] [--gb 3]
    bench/store/run.py history PATCHSWARM --lengthen target/quick/examples/lengthen [--folder]

`hotfix` changes one line of a game and ships it from an empty runner: by `push`, and by copying the bucket down,
`release --base`, `promote --copy` and copying it up. The bytes are all that crossed the loopback interface.
`history` times each command of the studio and of a player with 5 and with 5,000 releases in the ledger, in turns, with an origin running.
Needs minio, rclone, curl, unshare and ip. The files go to TMPDIR.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

KEY_ID, SECRET, ENDPOINT = "patchswarm-bench", "made-up-for-the-bench", "http://127.0.0.1:9000"
PAK_LEN = 100_000_000
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "TMPDIR": tempfile.gettempdir(),
    "AWS_ACCESS_KEY_ID": KEY_ID,
    "AWS_SECRET_ACCESS_KEY": SECRET,
    "AWS_ENDPOINT_URL": ENDPOINT,
    "MINIO_ROOT_USER": KEY_ID,
    "MINIO_ROOT_PASSWORD": SECRET,
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
    "MINIO_CI_CD": "1",
    "RCLONE_S3_PROVIDER": "Minio",
    "RCLONE_S3_ENDPOINT": ENDPOINT,
    "RCLONE_S3_ACCESS_KEY_ID": KEY_ID,
    "RCLONE_S3_SECRET_ACCESS_KEY": SECRET,
    "RCLONE_TRANSFERS": "8",
}


def run(folder: Path, line: str) -> str:
    environment = {**ENVIRONMENT, "HOME": str(folder)}
    done = subprocess.run(line.split(), cwd=folder, env=environment, capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{line}: {done.stderr}")
    return done.stdout


@contextmanager
def running(folder: Path, line: str) -> Iterator[None]:
    environment = {**ENVIRONMENT, "HOME": str(folder)}
    with (folder / "server.log").open("w") as log:
        process = subprocess.Popen(line.split(), cwd=folder, env=environment, stdout=log, stderr=log)
    try:
        yield
    finally:
        process.kill()
        process.wait()


def make_bucket() -> None:
    rule = {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:ListBucket"]}
    policy = {"Version": "2012-10-17", "Statement": [{**rule, "Resource": ["arn:aws:s3:::games*"]}]}
    curl = ["curl", "-qfs", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY_ID}:{SECRET}"]
    curl += ["-H", "x-amz-content-sha256:UNSIGNED-PAYLOAD", "--retry", "30", "--retry-delay", "1", "--retry-all-errors"]
    for ending, body in [("", ""), ("?policy=", json.dumps(policy))]:
        subprocess.run([*curl, "--data-binary", body, f"{ENDPOINT}/games{ending}"], env=ENVIRONMENT, check=True)


def loopback_bytes() -> int:
    line = next(it for it in Path("/proc/net/dev").read_text().splitlines() if it.strip().startswith("lo:"))
    return int(line.split(":")[1].split()[0])


def measure(folder: Path, lines: list[str]) -> tuple[float, int]:
    began, before = time.monotonic(), loopback_bytes()
    for line in lines:
        run(folder, line)
    return time.monotonic() - began, loopback_bytes() - before


def init(folder: Path, program: Path, name: str, port: int, in_folder: bool = False) -> str:
    """Returns the options with which an origin follows the game."""
    folder.mkdir()
    store, url = ("www", "http://127.0.0.1:1") if in_folder else (f"s3://games/{name}", f"{ENDPOINT}/games/{name}")
    where = f"--store {store} --url {url}" + ("" if in_folder else f" --direct {url}")
    said = json.loads(run(folder, f"{program} init {where} --product sky --origin 127.0.0.1:{port} --open --json"))
    channels = " ".join(f"{'www' if in_folder else url}/{it}.channel" for it in ["live", "beta"])
    return f"--follow {channels} --publisher {said['game']} --listen 127.0.0.1:{port}"


def hotfix(top: Path, program: Path, earlier: Path, size: int) -> None:
    game, data = top / "game", random.Random(1)
    game.mkdir()
    for number in range(size // PAK_LEN):
        (game / f"{number}.pak").write_bytes(data.randbytes(PAK_LEN))
    init(top / "new", program, "new", 7400)
    seconds, moved = measure(top / "new", [f"{program} push {game} --to live --version 0"])
    print(f"the first push of {size} bytes: {seconds:.1f} s, {moved} bytes", flush=True)
    launch = "--product sky --origin 127.0.0.1:7400 --open"
    promote = f"{earlier} promote out/public/release.manifest --copy --channel www/live.channel --same-channel"
    promote += " --publisher-key out/publisher.key"
    (top / "old").mkdir()
    measure(top / "old", [f"{earlier} release {game} {launch} --out out", promote, "rclone copy www :s3:games/old"])
    shutil.rmtree(top / "old/www")
    shutil.rmtree(top / "old/out/public/objects")

    for turn in range(1, 4):
        with (game / f"{turn}.pak").open("r+b") as pak:
            pak.seek(data.randrange(PAK_LEN - 100))
            pak.write(b"damage = 11 -- was 110\n")
        runner = top / "runner"
        (runner / "keys").mkdir(parents=True)
        for name in ["patchswarm.toml", "keys/publisher.key"]:
            shutil.copy(top / "new" / name, runner / name)
        results = {"push": measure(runner, [f"{program} push {game} --to live --version {turn}"])}
        shutil.rmtree(runner)
        shutil.copytree(top / "old/out", runner / "keys")
        release = f"{earlier} release {game} {launch} --out out --keys keys --base www/live.channel"
        lines = ["rclone copy :s3:games/old www", release, promote, "rclone copy www :s3:games/old"]
        results["copy, release, promote, copy"] = measure(runner, lines)
        shutil.rmtree(runner)
        for way, (seconds, moved) in results.items():
            print(f"{way}: {seconds:.1f} s, {moved} bytes, {moved / size:.3%} of the game", flush=True)


def history(top: Path, program: Path, lengthen: Path, in_folder: bool) -> None:
    def push(folder: Path, version: str, options: str = "") -> str:
        (folder / "build/version").write_text(version)
        return f"push build --to beta --version {version} {options}"

    player: dict[Path, str] = {}
    commands: dict[str, Callable[[Path, int], str]] = {
        "list": lambda _, __: "list --json",
        "push": lambda folder, turn: push(folder, f"2.{turn}"),
        "promote": lambda _, turn: f"promote 2.{turn} --to live",
        "amend": lambda _, turn: f"amend 2.{turn} --deadline 2h",
        "renew": lambda _, __: "renew",
        "repair": lambda _, __: "repair",
        "push --sealed": lambda folder, turn: push(folder, f"3.{turn}", "--sealed --base 1.4"),
        "unlock": lambda _, turn: f"unlock 3.{turn}",
        "withdraw": lambda _, turn: f"withdraw 3.{turn}",
        "update, to the promoted release": lambda folder, _: f"update {player[folder]}",
        "update, with nothing new": lambda folder, _: f"update {player[folder]}",
        "status": lambda folder, _: f"status {player[folder]}",
        "verify": lambda folder, _: f"verify {player[folder]}",
    }
    times: dict[tuple[str, int], list[float]] = {}
    with ExitStack() as servers:
        for count, port in [(5, 7400), (5000, 7410)]:
            folder = top / str(count)
            follow = init(folder, program, str(count), port, in_folder)
            words = follow.split()
            player[folder] = f"{words[1]} --install game --publisher {words[4]}"
            run(folder, f"{lengthen} {count - 5}")
            (folder / "build").mkdir()
            (folder / "build/pak").write_bytes(random.Random(1).randbytes(1 << 20))
            for number in range(5):
                run(folder, f"{program} {push(folder, f'1.{number}')}")
            run(folder, f"{program} promote 1.4 --to live")
            origin = f"{program} origin {follow} --store origin --key keys/origin-0.key --no-http"
            servers.enter_context(running(folder, origin))
        time.sleep(3)
        for turn in range(9):
            for name, line in commands.items():
                for count in [5, 5000]:
                    folder = top / str(count)
                    # Origins poll once a second, and the commands must not fall into step with that.
                    time.sleep(random.random() / 5)
                    times.setdefault((name, count), []).append(measure(folder, [f"{program} {line(folder, turn)}"])[0])
    print("| command | 5 releases, ms | 5,000 releases, ms | ratio |\n| --- | --- | --- | --- |")
    for name in commands:
        short, long = times[name, 5], times[name, 5000]
        cells = [f"{statistics.median(it) * 1e3:.0f} ({min(it) * 1e3:.0f} to {max(it) * 1e3:.0f})" for it in (short, long)]
        print(f"| `{name}` | {cells[0]} | {cells[1]} | {statistics.median(long) / statistics.median(short):.2f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["hotfix", "history"])
    parser.add_argument("program", type=Path)
    parser.add_argument("--earlier", type=Path, help="the program for `release` and `promote --copy`")
    parser.add_argument("--gb", type=float, default=3)
    parser.add_argument("--lengthen", type=Path, default=Path("target/quick/examples/lengthen"))
    parser.add_argument("--folder", action="store_true", help="use a folder as the store")
    options = parser.parse_args()
    if "OWN_NETWORK" not in os.environ:
        os.environ["OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *sys.orig_argv])
    program = options.program.resolve()
    with tempfile.TemporaryDirectory() as name, running(Path(name), "minio server --address 127.0.0.1:9000 data"):
        make_bucket()
        if options.what == "hotfix":
            hotfix(Path(name), program, (options.earlier or program).resolve(), int(options.gb * 1e9))
        else:
            history(Path(name), program, options.lengthen.resolve(), options.folder)


if __name__ == "__main__":
    main()

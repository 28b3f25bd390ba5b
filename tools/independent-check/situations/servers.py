"""Origins, seeders and mirrors, as an operator meets them."""

import json
import re
import shutil
import ssl
import subprocess
import time
from pathlib import Path


from .bench import MIB, Launch, Run, address, ask, expect, lay, must, noise, rot, situation, until, web


@situation
def a_mirror_makes_up_the_shortfall():
    url, launch = web(), Launch("patch", noise(1, 32 * MIB), options="--block-size 16KiB", serve=False)
    launch.serve("--up-mbit 16")

    def shares(name, options):
        began, run = time.monotonic(), launch.fetch(name, f"--mirror {url}/patch {options}")
        saved = run.until("saved", 60)
        return saved["mirror_bytes"] / (32 * MIB), time.monotonic() - began, run

    share, _, run = shares("plain", "--deadline 10m")
    expect(
        "M3",
        share == 0 or run.said("mirror_used", reason="no_link") and share < 0.1,
        "a swarm that serves is left to it",
        (share, run.said("mirror_used")),
    )
    share, seconds, _ = shares("limited", "--min-mbit 100 --down-mbit 24")
    expect("M3", seconds > 0.92 * 32 * MIB * 8 / 24e6, "--down-mbit limits the two together", f"{32 * MIB * 8e-6 / seconds:.1f} Mbit/s")
    share, seconds, _ = shares("hurried", "--deadline 12s")
    expect("M3", 0 < share < 0.6 and seconds < 15, "a deadline takes only the shortfall", (share, seconds))


@situation
def a_manifest_from_the_web():
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=test -days 2"
    make += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    subprocess.run(make.split(), check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("cert.pem", "key.pem")
    launch, plain, trusting = Launch("patch", noise(1, MIB)), web(), {"SSL_CERT_FILE": "cert.pem"}
    secure, pin = web(tls, elsewhere=plain), f"--publisher {launch.publisher}"
    tries = [
        (False, "plain HTTP", plain, "", {}),
        (True, "plain HTTP with a pin", plain, pin, {}),
        (False, "an unknown certificate", secure, pin, {}),
        (False, "HTTPS with no pin", secure, "", trusting),
        (True, "a known certificate", secure, pin, trusting),
        (False, "a redirect to plain HTTP", f"{secure}/moved", pin, trusting),
        (True, "a proxy", "http://studio.invalid", pin, {"HTTP_PROXY": plain}),
    ]
    for number, (works, what, url, options, env) in enumerate(tries):
        run = Run(f"get {url}/{launch.manifest} --output {number} {options}", env=env)
        expect("M5", run.code() in ((0,) if works else (2, 3, 7)), f"{what} is {'used' if works else 'refused'}", run)


@situation
def the_dashboard_and_the_log():
    launch = Launch("patch", noise(1, MIB), serve=False)
    origin = Run(f"origin {launch.manifest} patch --key {launch.keys}/origin-0.key --log-format json", plain=True)
    seeder = Run(f"seed {launch.manifest} patch --log-level error --listen {address()}", plain=True)
    player = launch.fetch("out", "--linger 1m --http 127.0.0.1:7999")
    player.until("saved")
    listening = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True).stdout.splitlines()
    ports = {it: [line.split()[3] for line in listening if f"pid={it.process.pid}," in line] for it in (origin, seeder)}
    expect(
        "O5",
        "127.0.0.1:7480" in ports[origin] and len(ports[origin]) == 2 and len(ports[seeder]) == 1,
        "only an origin serves unasked",
        listening,
    )
    page = ask("http://127.0.0.1:7480/")[1]
    expect("O5", not re.search(r"""(src|href|url)\s*[=(]\s*["']?(https?:)?//""", page), "the page loads nothing from outside")
    codes = [ask(f"http://127.0.0.1:7480{path}", verb)[0] for verb in ("POST", "PUT", "DELETE") for path in ("/", "/api/expulsions")]
    expect("O5", min(codes) >= 400, "nothing but reading is offered", codes)
    lines = [json.loads(it) for it in origin.text.splitlines()]
    expect("O7", lines and all({"timestamp", "level", "message"} <= it.keys() for it in lines), "a JSON log has its fields", lines)
    expect("O7", not seeder.text, "--log-level error keeps a sound seeder quiet", seeder)
    origin.kill()
    warned = until(lambda: "no_keys" in json.loads(ask("http://127.0.0.1:7999/health")[1])["warnings"], 6)
    expect("O2", warned and ask("http://127.0.0.1:7999/health")[0] == 200, "with the origin gone, health passes and warns of no keys")
    stall = launch.fetch("late").until("stalled", 12)
    expect("E3 E4", stall and stall["reason"] == "origin_down", "a newcomer says that the origin is down", stall)
    Launch("other", b"other", at=launch.at)
    stall = launch.fetch("later").until("stalled", 12)
    expect("E4", stall and stall["reason"] == "other_patch", "or that another patch is at its address", stall)


@situation
def the_environment():
    url, launch = web(), Launch("patch", noise(1, MIB), serve=False)
    env = dict(PATCHSWARM_MANIFEST=launch.manifest, PATCHSWARM_OUTPUT="a", PATCHSWARM_MIRROR=f"{url}/patch")
    expect("X11", (run := Run("get", env=env)).code(15) == 0 and launch.is_at("a"), "arguments come from it", run)
    expect("X11", (run := Run("get --output b", env=env)).code(15) == 0 and launch.is_at("b"), "the command line wins", run)
    for name, value in ("MIRROR", f"{url}/absent,{url}/patch"), ("COMMANDS", "0"), ("PLAYING", "1"):
        run = Run(f"get --output {name}", env=env | {f"PATCHSWARM_{name}": value}, stdin=subprocess.DEVNULL)
        expect("X11", run.code(15) == 0, f"PATCHSWARM_{name}={value} works", run)
    for verb in "publish release origin seed get update verify amend withdraw identity ticket".split():
        options = re.split(r"\n(?=\s+(?:-\w, )?--[a-z]|\s+<)", must(f"help {verb}"))[1:]
        lacking = [it.split()[0] for it in options if "[env:" not in it and "--help" not in it]
        expect("X11", not lacking, f"every argument of `{verb}` has a variable", lacking)


@situation
def a_seeder_with_no_copy():
    for launch in Launch("patch", noise(1, 4 * MIB)), Launch("v1", {"a": noise(1, 4 * MIB)}, []):
        manifest = shutil.copy(launch.manifest, f"{launch.name}.manifest")
        seeder = Run(f"seed {manifest} {launch.name}.copy --repair --listen {(at := address())}")
        expect("F12", seeder.until("matched", 20), f"--repair fetches {launch.name}", seeder)
        if seeder.said("matched"):
            launch.origin.kill()
            launch.serve("--up-mbit 0.3")
            run = launch.fetch(f"{launch.name}.got", f"--peer {seeder.said('started')[0]['peer']}@{at}")
            expect("F12", run.code(30) == 0, "and it then serves it", run)


@situation
def an_origin_remembers_its_seeders():
    launch = Launch("patch", noise(1, 8 * MIB))
    seeder = Run(f"seed {launch.manifest} patch --listen {address()}")
    until(lambda: any(it["links"] for it in seeder.said("progress")), 10)
    launch.origin.process.terminate()
    launch.origin.code()
    launch.serve("--up-mbit 0.5")
    expect("O9", (run := launch.fetch("out")).code(30) == 0, "after a restart, a newcomer is served by the seeder", run)


@situation
def fifty_megabytes_a_second():
    block = noise(1, MIB)
    with open("patch", "wb") as file:
        for number in range(1024):
            file.write(number.to_bytes(8, "little") + block[8:])
    must(f"publish patch --origin {address()} --out keys --open")
    origin = Run("origin keys/patch.manifest patch --key keys/origin-0.key --up-mbit 440")
    origin.until("matched", 60)
    run, most = Run("get keys/patch.manifest --output out --linger 1m"), 0
    while not run.until("saved", 0.5) and run.process.poll() is None and len(run.said("progress")) < 120:
        most = max(most, run.memory_mib())
    moving = [it for it in run.said("progress") if 0 < it["done_bytes"] < it["total_bytes"]]
    rate = 1024 * MIB / 1e6 / (len(moving) + 1)
    expect("6b", max(it["unchecked_bytes"] for it in moving) <= (256 * 32 + 96) * 65536 + 32 * MIB, "unchecked data keeps to its cap")
    expect("6b", run.said("saved") and rate > 35 and most < 256, f"throughput holds, at {rate:.0f} MB/s in {most} MiB")
    expect("O8", origin.memory_mib() < 512, "the origin has under 0.5 GiB", origin.memory_mib())


@situation
def a_simulation_replays():
    for threads in "1", "3":
        run = Run(f"sim --random 1 --seed 7 --keep {threads}", env={"RAYON_NUM_THREADS": threads}, program="patchswarm-lab")
        run.code(300)
    records = [{str(it.relative_to(top)): it.read_bytes() for it in Path(top).rglob("record.jsonl")} for top in ("1", "3")]
    expect("T2", records[0] and records[0] == records[1], "one seed gives the same records on one thread and on three", run)


@situation
def what_health_says():
    launch, ports = Launch("patch", noise(1, 2 * MIB), serve=False), dict(origin=7998, seeder=7999)

    def names(who, name):
        return until(lambda: name in json.loads(ask(f"http://127.0.0.1:{ports[who]}/health")[1])["warnings"], 15)

    launch.serve("--http 127.0.0.1:7998 --up-mbit 4").until("progress")
    expect("O10", names("origin", "no_neighbours"), "a lone origin warns of that")
    seeder = Run(f"seed {launch.manifest} {shutil.copy('patch', 'copy')} --http 127.0.0.1:7999")
    until(lambda: any(it["links"] for it in seeder.said("progress")), 10)
    rot("copy", 5)
    run = launch.fetch("out")
    expect("O10", names("seeder", "disk_has_rotted"), "so does a seeder whose disk has rotted")
    expect("F6", run.code() == 0 and until(lambda: launch.is_at("copy"), 20), "which repairs it", seeder)


@situation
def who_counts_as_a_seeder():
    lay(".", {"patch": noise(1, MIB)})
    must(f"publish patch --origin {address()} --out keys --key-interval 500ms")
    Run("origin keys/patch.manifest patch --key keys/origin-0.key --http 127.0.0.1:7999").until("progress")
    for name, flag in ("known", "--seeder"), ("unknown", ""):
        ticket = must(f"ticket keys/patch.manifest {must(f'identity --state {name}')} --key keys/admission.key {flag}")
        Run(f"seed keys/patch.manifest patch --state {name} --ticket {lay(name, {'given': ticket.encode()})}/given")
    time.sleep(6)
    swarm = json.loads(ask("http://127.0.0.1:7999/api/launch")[1])["swarm"]
    counts = [swarm[it]["value"] for it in ("seeders", "players")]
    expect("K10 O6", counts == [1, 1], "only the one whose ticket says so", counts)

#!/usr/bin/env python3
"""A seeder whose patch is far larger than its memory, page cache included, serving many players.

It counts the bytes that the seeder reads from its disk for each byte of blocks that it uploads.
Run `cargo build --release` first. It needs the right to make a memory cgroup, and room for one
patch a player. journal/a-seeder-with-a-cold-disk.md has the figures.
"""

import argparse
import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import MIB, Launch, evict, write_random
from memory_limit import confine

# What `publish` chooses for any patch of 1 GiB or more.
BLOCK_BYTES = 256 << 10


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--patch-mib", type=int, default=2048, help="at least 1024")
    add("--memory-mib", type=int, default=192, help="the seeder's, page cache included")
    add("--players", type=int, default=30, help="they all arrive at once")
    add("--seconds", type=float, default=60, help="how long they download for")
    add("--seeder-mbit", type=int, default=400, help="each seeder's uplink")
    add("--player-mbit", type=int, nargs=2, default=[30, 200], help="uplink and downlink")
    add("--origin-mbit", type=int, default=20, help="small, so that seeders carry the launch")
    add("--other-seeders", type=int, default=0, help="with all the memory that they like")
    add("--seeder-dir", default="/var/tmp", help="must be on a real disk")
    add("--others-dir", default="/dev/shm", help="for the origin, the players and other seeders")
    add("--cgroup", type=Path, help="make the seeder's cgroup under this one, not under our own")
    args = parser.parse_args()
    if args.patch_mib < 1024:
        parser.error("a patch under 1024 MiB would have smaller blocks than a real one")
    return args


def blocks_sent(record):
    # The last line may be half written.
    events = map(json.loads, record.read_text().split("\n")[:-1])
    return sum(len(event["blocks"]) for event in events if event["event"] == "send")


def measure(launch, args):
    others, size = launch.folder(args.others_dir), args.patch_mib * MIB
    patch, record = others / "patch.bin", others / "record.jsonl"
    write_random(patch, size)
    launch.publish(patch)
    # A copy of its own, or it would find the file in the origin's page cache.
    cold = Path(shutil.copy(patch, launch.folder(args.seeder_dir)))
    prefix = confine(launch, args.cgroup, args.memory_mib * MIB)
    launch.origin("--up-mbit", args.origin_mbit).wait_for("started", 60)
    uplink = ("--up-mbit", args.seeder_mbit)
    for number in range(args.other_seeders):
        launch.seeder(patch, *uplink, "--state", others / f"seeder-{number}")

    # The first start hashes the whole file, once in the file's life. That is counted apart.
    evict(cold)
    seeder = launch.seeder(cold, *uplink, "--record", record, prefix=prefix)
    seeder.wait_for("matched", 600)
    first_check = seeder.figure("io", "read_bytes")
    if first_check < size:
        sys.exit(f"error: reads in {args.seeder_dir} do not reach a disk; use --seeder-dir")
    evict(cold)

    rates = ("--up-mbit", args.player_mbit[0], "--down-mbit", args.player_mbit[1])
    outputs = [others / f"player-{number}.bin" for number in range(args.players)]
    players = [launch.player(output, *rates, "--linger", "10m") for output in outputs]
    for player in players:
        player.wait_for("started", 120)
    time.sleep(args.seconds)

    uploaded = blocks_sent(record) * BLOCK_BYTES
    if seeder.process.poll() is not None or not uploaded:
        sys.exit("error: the seeder died or uploaded nothing; it may have too little memory")
    seconds = time.monotonic() - players[0].started_at
    read = seeder.figure("io", "read_bytes") - first_check
    received = sum(player.all("progress")[-1]["done_bytes"] for player in players)
    return {
        "read_per_uploaded": round(read / uploaded, 2),
        "with_first_check": round((read + first_check) / uploaded, 2),
        "read_mib": read // MIB,
        "uploaded_mib": uploaded // MIB,
        "first_check_mib": first_check // MIB,
        "upload_mbit": round(uploaded * 8 / 1e6 / seconds),
        "players_received_mib": received // MIB,
        "seeder_links": seeder.all("progress")[-1]["links"],
        "seeder_peak_rss_mib": seeder.peak_rss_mib(),
    }


def main():
    args = parse_arguments()
    with Launch() as launch:
        print(json.dumps(measure(launch, args)))


if __name__ == "__main__":
    main()

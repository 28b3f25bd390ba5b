"""From a kept run: each group's waits, and its Mbit/s up and down in each 2 s of its life."""
import collections, json, pathlib, sys
groups = collections.defaultdict(list)
for path in pathlib.Path(sys.argv[1]).glob("peers/*/record.jsonl"):
    up, down, start, wait = [0] * 99, [0] * 99, None, 99
    for line in path.read_text().splitlines()[:-1]:
        if not any(it in line[:50] for it in ('"up"', '"send"', '"recv"', '"saved"')):
            continue
        event = json.loads(line)
        start = start or event["t_us"]
        age = (event["t_us"] - start) / 1e6
        up[int(age / 2)] += len(event.get("blocks", []))
        down[int(age / 2)] += event["event"] == "recv"
        wait = min(wait, age) if event["event"] == "saved" else wait
    groups[path.parent.name.rsplit("-", 1)[0]].append((wait, up, down))
for name, peers in sorted(groups.items()):
    waits = sorted(it[0] for it in peers)
    row = lambda k: " ".join("%.0f" % (sum(it[k][at] for it in peers) / len(peers) * 0.278) for at in range(17))
    print(name, *("%.1f" % waits[at] for at in (0, len(waits) // 2, -min(2, len(waits)), -1)), "U", row(1), "D", row(2))

#!/usr/bin/env bash
# Runs `load-seeder` on the product's seeder or on the skeleton's shards, with 250 players a core and at most
# 2,000, and prints the steady phase. The load takes all other cores.
#
#   bench/loop/seeders.sh BUILT product|skeleton CORES...
set -euo pipefail
built=$(realpath "$1") kind=$2
shift 2
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
seeder=$([[ $kind == skeleton ]] && echo skeleton || echo patchswarm)
cat >"$work/program" <<END
#!/bin/sh
[ "\$1" != seed ] || exec "$built/$seeder" "\$@"
exec "$built/patchswarm" "\$@"
END
chmod +x "$work/program"
for cores; do
    rm -f "$work/report.json"
    # The shards have no origin and so no stamps, which `load-seeder` calls a miss.
    taskset -c "$cores-$(($(nproc) - 1))" "$built/load-seeder" --program "$work/program" --cores "0-$((cores - 1))" \
        --players $((cores > 8 ? 2000 : cores * 250)) --hostile 0 --patch-mib 1024 --phase-s "${PHASE_S:-15}" \
        --report "$work/report.json" >/dev/null || true
    python3 -c '
import json, sys
steady = json.load(open(sys.argv[1]))["phases"][1]
keys = "gbit_s cores players_served least_mbit_s links_lost unsound peak_mib".split()
print(*sys.argv[2:], *(f"{key}={steady[key]}" for key in keys))' "$work/report.json" "$kind" "$cores"
done

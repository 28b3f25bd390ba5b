# What the round of mends cost

fea3be8c and the mended program ran by turns on an idle machine of 32 cores, built with `--profile quick`:

```sh
TMPDIR=/dev/shm target/quick/patchswarm-lab run scenarios/launch-100.toml --net kernel --seed 9711
```

**No cost shows in the waits.** A player takes about 2 MiB more. The seeds were 9711 to 9713, and every run is here.

| launch | build | slowest 1%, s | median, s | score | CPU-seconds a GB | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `launch-100` | fea3be8c | 41.4, 43.5, 42.2 | 40.1, 40.1, 40.8 | 1.157, 1.215, 1.179 | 28.7, 23.9, 25.8 | 48, 48, 48 |
| | 221f8c21 | 41.5, 41.4, 41.6 | 39.8, 40.1, 40.1 | 1.159, 1.156, 1.162 | 24.0, 23.7, 23.7 | 50, 49, 49 |
| `update-100` | fea3be8c | 20.5, 20.6, 20.4 | 2.7, 2.8, 2.7 | 1.146, 1.153, 1.139 | 21.3, 21.8, 24.0 | 48, 47, 48 |
| | 221f8c21 | 20.8, 20.7, 20.4 | 3.1, 2.9, 2.7 | 1.162, 1.156, 1.140 | 22.6, 22.2, 21.7 | 49, 52, 50 |

At 221f8c21 every promise held in all six runs. One run of fea3be8c needed an excuse for 4a.

## An earlier comparison

It set fea3be8c beside a885a0c9, on seeds 9701 to 9703, and kept only the start of each report.

| launch | fea3be8c | a885a0c9 |
| --- | --- | --- |
| `launch-100`, until the run ended, s | 47.3, 46.5, 48.5 | 46.6, 47.2, 46.8 |
| `update-100`, score | 1.131, 1.151, 1.138 | 1.132, 1.138, 1.130 |
| `kestrel-1k`, delivered after 51 s | 20%, 21%, 23% | 21%, 21%, 22% |

The first two passed in every run. **`kestrel-1k` failed in all six runs, under both programs.** Its thousand peers filled the processors from the tenth second on. Which promises broke was not kept.

`kestrel-25k` under `--engine messages` was stopped at its 30th simulated second, after 28 minutes on a busy machine. So it has no verdict.

# Measurements by build

These are the methods behind [today's figures](../docs/performance.md), further figures, and comparisons between builds. "Today's build" means 8d381e4a or an earlier one, unless a
section names a later commit. [Earlier measurements](earlier-measurements.md) has the older ones. Where a cell has several numbers, each is one run, and no run
was left out. Figures in bold miss their target.

A launch's **score** is the wait of its slowest 1% of players, divided by the shortest wait that the links' bandwidth would allow.
A score of 1 is perfect, and packet headers alone make it about 1.06. [The scenarios](../scenarios/README.md) describe each
launch.

## Beside libtorrent

The two programs ran by turns, on the same links, on one 32-core machine. At
their peaks on home networks libtorrent used 92 to 100% of its processors and we used 82 to 94%, which may understate either.

| seconds, for each run | slowest 1%: patchswarm | libtorrent | median: patchswarm | libtorrent |
| --- | --- | --- | --- | --- |
| 119 players on home networks, behind NATs | 49, 44, 43 | 105, 106, 106 | 39, 36, 37 | 46, 43, 42 |
| the same, with no NATs | 38, 38, 38 | 59, 54, 61 | 33, 33, 34 | 39, 39, 45 |
| 95 players and 5 attackers, clean network | 42, 41, 49 | 62, 62, 63 | 40, 40, 47 | 42, 41, 41 |

| launch | our slowest 1%'s wait over libtorrent's | build | command |
| --- | --- | --- | --- |
| 119 players on home networks, behind NATs | 0.47, 0.41, 0.41 | `efefe89` | `bench/libtorrent/homes.sh --seeds 71 72 73` |
| the same, with no NATs | 0.66, 0.70, 0.62 | `efefe89` | `bench/libtorrent/homes.sh --seeds 71 72 73` |
| 95 players and 5 attackers, clean network | 0.67, 0.66, 0.77 | `26898a1` | `bench/libtorrent/run.sh` |

We aimed for a ratio of 0.7 on home networks, and **miss it in one run of six, with 0.703**. libtorrent's quickest players finish in about
half the time of ours, because we even out the waits on purpose. With attackers, libtorrent banned 27 to 59 pairs of honest peers
in each run.

## Processor time

These are the CPU-seconds of a swarm's players, with no attackers. The three programs ran by turns on seeds 9601 to 9603, on four cores of an overloaded Xeon, ours with `--profile quick`.
libtorrent does not encrypt. The command is [`bench/loop/launch.py`](../bench/loop/README.md), with `players-50.toml` or `players-300.toml`.

| players | libtorrent | `7b128498` | `a55617bd` | that over libtorrent's | target | its largest player, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| ten at 50 Mbit/s | 36.7, 37.1, 39.1 | 31.3, 34.5, 36.1 | 30.5, 28.6, 28.5 | **0.83, 0.77, 0.73** | 0.5 | 40, 42, 40 |
| four at 300 Mbit/s | 20.3, 21.5, 22.7 | 18.4, 19.3, 20.5 | 18.2, 19.8, 19.9 | **0.90, 0.92, 0.88** | 0.55 | **72, 75, 73** |

No run broke a promise, and each scored better than the earlier build's. At 300 Mbit/s that build took 67 to 75 MiB, so both pass the 64 that we aim for.
[The journal](a-packet-loop-without-tasks.md#what-stands-in-the-way) says where the time goes.

`launch-100` ran by turns on the same seeds, on a quiet 32-core EPYC without GFNI, and kept every promise. The host held up the run in brackets.

| build | CPU-seconds a GB | score | the MAC's share | MiB |
| --- | --- | --- | --- | --- |
| `7b128498` | (46.2), 24.6, 23.0 | (1.684), 1.191, 1.163 | 97 to 98% | (56), 50, 48 |
| `a55617bd` | 20.3, 19.2, 19.6 | 1.154, 1.157, 1.153 | 97 to 98% | 53, 53, 53 |

The two sound pairs give **0.78 and 0.85**, against a target of 0.55.

## One machine

These are launches with their attackers, on real processes on 32 cores (AMD EPYC, without GFNI), with links shaped by the kernel.
Each pair of builds ran by turns, with `--profile quick`, on seeds 9501 to 9503. Every player saved, and no run broke a promise. [The journal](five-changes-together.md) has each run's excuses.
CPU-seconds are those that all honest peers use for each GB that a player saves, and memory is the largest player's.

| launch | build | slowest 1%, s | median, s | score | CPU-seconds a GB | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `launch-100` | `ae38b1ac` | 43.3, 41.7, 42.1 | 40.3, 40.1, 40.2 | **1.211**, 1.165, **1.178** | **24.5, 25.7, 21.7** | 48, 48, 49 |
| | `f24b8f31` | 40.9, 43.0, 40.6 | 40.3, 40.1, 40.2 | 1.158, **1.200**, 1.156 | **25.8, 24.2, 28.8** | 50, 49, 51 |
| `home-networks` | `ae38b1ac` | 41.9, 45.6, 47.5 | 34.2, 35.2, 34.4 | 1.645, 1.674, 1.626 | 35.2, 38.8, 33.9 | 36, 35, 35 |
| | `f24b8f31` | 42.8, 43.4, 48.3 | 32.5, 33.3, 32.8 | 1.607, 1.539, **1.710** | 34.1, 38.0, 39.8 | 35, 34, 33 |
| `regions` | `ae38b1ac` | 34.4, 34.0, 34.3 | 33.2, 32.3, 32.6 | 1.281, 1.280, 1.275 | 36.2, 35.4, 33.6 | 33, 34, 33 |
| | `f24b8f31` | 34.9, 34.2, 34.1 | 34.1, 33.1, 33.2 | 1.314, 1.278, 1.297 | 37.1, 38.9, 34.8 | 33, 34, 33 |
| `update-100` | `69248653` | 20.1, 20.5, 20.1 | 2.4, 2.7, 3.2 | 1.121, 1.144, 1.121 | 24.3, 23.0, 24.5 | 46, 46, 47 |
| | `1607d67b` | 20.7, 20.3, 20.3 | 3.4, 3.3, 4.3 | 1.154, 1.137, 1.137 | 24.7, 26.1, 25.9 | 48, 49, 47 |

The targets are a score of 1.17 and 14 CPU-seconds a GB for `launch-100`, and a score of 1.7 for `home-networks`.

The two builds' scores overlap, but **the median player of `home-networks` waits 5% longer than before,** on every seed. `update-100` ran on seeds 9401 to 9403.

The baseline is the first commit that ran `launch-100` to its end. It ran that launch by turns with `4d73b00e` on seeds 9304 to 9306, each in its own lab, and every run kept every promise.
It has no lock file and no `quick` profile, so it was built with `--release`, which then had no link-time optimisation either.

| build | slowest 1%, s | median, s | score | CPU-seconds a GB | MiB |
| --- | --- | --- | --- | --- | --- |
| `4d73b00e` | 41.1, 42.4, 40.6 | 39.8, 40.1, 40.0 | 1.153, **1.184**, 1.146 | **22.4, 23.4, 22.9** | 36, 36, 36 |
| the baseline, `6719d21` | 43.9, 43.7, 43.4 | 42.4, 42.0, 42.3 | **1.231, 1.225, 1.226** | **44.2, 39.1, 41.6** | 37, 38, 38 |

Two launches were last run at `efefe89`, on seeds 61 to 63, and kept every promise:

| launch | score | target | CPU-seconds a GB |
| --- | --- | --- | --- |
| `home-networks` with no NATs | 1.392, 1.419, 1.455 | 1.5 | 35, 33, 32 |
| `pile-up` | 1.131, 1.145, 1.126 | 1.25 | 13, 12, 13 |

We also aimed to score within 1.2 times what ideal equal sharing would, on 18 of 20 launches that a
studio could really have. **[Twelve of twenty did in the simulator, and none of the four that we ran for
real](fair-waits.md#the-result).**

If the machine's one disk cannot take a hundred players' files, `launch-100` scores 1.3 to 1.7, so these runs put them in memory:

```sh
cargo build --locked --profile quick -p patchswarm-cli -p patchswarm-lab
TMPDIR=/dev/shm target/quick/patchswarm-lab run scenarios/launch-100.toml --net kernel --seed 9307 --report report.json
```

**`kestrel-1k` does not fit 32 cores in real time.** It ran by turns with `7b128498` on seeds 9601 to 9603, and filled the machine until its deadline of 300 s in all six runs. Each broke promises 4a, 4c and 5a.
The earlier build broke 3b in all three, and `a55617bd` in one. Its median player saved in one run, after 254 s, and the earlier build's in none. So the two cannot be compared by processor time.
The MAC released 84 to 95% of the blocks, against 47 to 61%.

## Launches of some minutes

These keep the real lines, and shrink the patch and the times. They are simulated on `1c3373c7` with the change `a0fe3069`, on seeds 6501 to 6505, which were not used for tuning. No run broke a promise.

| launch | figure | median | worst | target | floor |
| --- | --- | --- | --- | --- | --- |
| `kestrel-20th` | last save, s | 319.8 | 320.5 | 321 | 317 |
| | wait of the slowest 1%, s | **233.1** | **235.4** | 233 | 227 |
| the same with disks of 500 MB/s | last save, s | 319.7 | 320.1 | 325 | 317 |
| | wait of the slowest 1%, s | 234.4 | 235.7 | 237 | 227 |
| `kestrel-20th-due` | last save, s | 357.0 | 358.0 | 360 | |
| | the studio's bill | **33.4%** | **34.7%** | 31% | 28% |
| `million-50th` | the studio's bill | **49.7%** | **51.0%** | 46% | 42% |
| | bytes across oceans | 1.3% | **2.1%** | 2% | 0 |
| `uneven-lines-long` | score | **1.262** | **1.264** | 1.25 | about 1.2 |

That table is from before [turns](whole-batches-in-turns.md) and [the present forecast](a-forecast-that-counts-on-the-sources.md). With them, just before `c794f22a`, only these fresh seeds have run. None broke a promise.

| launch | seeds | figures |
| --- | --- | --- |
| `kestrel-20th` | 8801, 8802 | last save 320.0 and 319.6 s; slowest 1% 232.2 and 231.2 s; median 218.8 and 216.9 s, where the lines allow about 206 |
| `kestrel-20th-due` | 8801 | last save 357.2 s; the bill **33.8%** |
| `million-50th` | 8801 | the bill **51.6%**; 1.3% across oceans |
| `uneven-lines-long` | 8801 | score 1.243 |

```sh
patchswarm-lab sim scenarios/kestrel-20th.toml --seed 6501 --report report.json    # and with --disk-mb-s 500
```

The floors pay nothing for attackers, crashes or the margin that keeps a household's ping low. The disks are those of players on Linux, who [hash while their last bytes come](../crates/runtime/src/early_hashes.rs).
The journal says what is left of [the bill](meeting-a-deadline.md#what-stands-in-the-way) and of [the score](long-waits-on-uneven-lines.md#what-stands-in-the-way).

## Uneven lines

These are simulated, on seeds 9501 to 9503, which were not used for tuning. The MAC released at least 86% of the blocks, and 96% in `pile-up`.

| launch | score at `f24b8f31`: median; worst | at `ae38b1ac` | target | the studio's share |
| --- | --- | --- | --- | --- |
| `uneven-lines` | 1.50; 1.61 | **1.42; 1.44** | 1.30 | 25% |
| `home-networks` | 1.63; 1.71 | **1.65; 1.73** | 1.35 | 31% |
| `kestrel-real` | 1.19; 1.20 | **1.18; 1.18** | 1.15 | 52% |
| `slow-last`, over ideal sharing's score | 1.28; 1.29 | **1.35; 1.40** | 1.15 | 35% |

**`slow-last` has got worse:** its slowest 1% wait 115 s, against 106. **It also broke promise 4 on one seed of three, in each build.** Neither has been [traced](five-changes-together.md). No other run broke a promise.

```sh
patchswarm-lab sim scenarios/uneven-lines.toml --engine messages --seed 9501 --report report.json
patchswarm-lab sim --random 20 --believable --wider --one-machine --seed 63000 --write-scenarios wider
patchswarm-lab sim wider/wider-63001.toml
```

The target for the wider family is 18 launches in 20 within 1.2 times ideal sharing. Eight were at `c52e4144`. Of these six fresh ones, **one is.** In 63002 the MAC released only 82%.

| seed | 63001 | 63002 | 63003 | 63004 | 63005 | 63006 |
| --- | --- | --- | --- | --- | --- | --- |
| score at `f24b8f31` | 2.03 | | 1.40 | 1.80 | | 2.49 |
| with the sharing rules of `ae5d3a13` | 1.73 | 2.08 | 1.48 | 1.41 | 1.49 | 1.80 |
| ideal sharing | 1.52 | 1.15 | 1.25 | 1.15 | 1.14 | 1.13 |

On real processes and 32 cores, `bench/paths/manners.py ping scenarios/launch-100.toml 901` ran once with those rules, and once at `f24b8f31`.
The slow players' ping rose by 28 ms at the median and 52 at the 99th percentile, against 29 and 56.

`uneven-lines` fills 32 cores, so it has no valid real score. With half its rates and half its patch, the slowest cable player waited 36.9 and 36.1 s at `f24b8f31`, on seeds 902 and 903,
and 36.6 and 33.5 s with those rules. The median behind symmetric NATs got worse, from 36 s to 40. Those runs were stopped before the DSL players had finished, so no promise was checked.
[The journal](prices-or-forecasts.md) says what is left.

## Near first

| | before | now | target |
| --- | --- | --- | --- |
| `regions` on real processes, as the mean of three seeds: bytes between sites; score | 61%; 1.30 | **16%; 1.28** | 10% |
| the same, simulated | 62%; 1.29 | **13%; 1.27** | 10% |
| `home-networks` on real processes, whose uplink is mostly at one site | 61%; 1.62 | 55%; 1.65 | |
| four believable launches, simulated once each | 49%; 1.55 | **33%; 1.53** | |
| 30 real players behind one router: copies through it, in 12 runs on 32 cores | 1.72 to 2.29 | **1.34 to 1.43** | 1.25 |
| their wait | 28 to 38 s | **29 to 36 s** | |

```sh
patchswarm-lab run scenarios/regions.toml --net kernel --seed 9501 --report report.json
cargo run --profile quick -p patchswarm-testbed --example party -- target/quick/patchswarm 96 50 together    # as root; also late, leave and slack
```

The first three rows compare `f24b8f31` with `ae38b1ac`. [The journal](near-first.md) has the rule by itself, and what it costs.

## The long tail

Players keep coming, and find others who have stayed. These are three runs of real processes on 32 cores, with `patchswarm-lab run scenarios/tail-short.toml --net kernel --report FILE`.
The figures are the report's `after_warm_up`, from just before the rule's last tuning. [The journal](the-bill.md) has the simulated ones.

| | from the studio | median wait |
| --- | --- | --- |
| by default | 19 to 20% | 12.9 s |
| with [a deadline](../docs/guide/capacity.md#lower-the-bill) of 40 s (`goal_s = 40`) | 3% | 18 to 20 s |

In the simulated `tail` at `ae38b1ac`, the studio sends 20 to 22% after the warm-up. That saving takes the score from 1.22 to 1.31. On seed 9601, the rules of `28a28e18` take it from 1.33 to 1.31.

## Large launches

All of these have churn and 5% attackers. [The results folder](../bench/results/README.md) has the real runs' reports.

| launch | how | saved | score | promises |
| --- | --- | --- | --- | --- |
| 119 players and 4 GB, at real link rates, behind NATs | measured on 33 machines, at `efefe89` | all | 1.26 | All held. |
| 20,000 players in two regions | measured on 160 machines, at `efefe89` | all | **1.33**, against 1.28 | All held. |
| 10,000 players, most of whom arrive within 8 s; half of the origins crash | measured on 152 machines, at `d0d27424` | all | **1.43**, against 1.30 | Every expulsion was in time. **One player took 2.13 key intervals, not 2, to fetch a proof.** |
| 25,000 players on three continents; the largest one's servers fail for a minute | measured on 224 machines, at `570b740d` | all | **1.79** | **Four of 742 expulsions took up to 3.9 intervals,** and one proof was late. [A later trial](fifty-thousand.md) had twelve late players. |
| the same with 50,000 | measured at `570b740d` on 256 machines, which it overloaded | **almost none, when stopped** | | **Expulsions and proofs were late.** No bad block passed, and nobody honest was expelled. |
| 250,000 players and 8,004 servers, with a patch of only 256 blocks | [simulated](../lab/sim/README.md#large-launches) on the real state machines, at `ac2cdf52` | all | 5.2, on waits of 6 to 15 s | None was broken. The slowest of 7,500 expulsions took 1.32 intervals. |
| 100,000 players and 3,204 servers, likewise | simulated once, at `f5d789a9` | all | 4.7 | None was broken. The slowest of 3,000 expulsions took 0.99 intervals. |
| 1,000 players and all 40 GB, behind NATs, with disks of 500 MB/s | simulated once on the real state machines, at `de2fce4d` | all, by 106.9 minutes | 1.19 | None was broken. |
| 25,000 players and a twentieth of the patch and the times | the same, at `d71c4e19` | all, by 106.8 minutes when scaled | 1.21 | None was broken. |
| 250,000 players and 40 GB | [predicted by a model](../lab/model/README.md) | all, [within the two hours](sizing-a-launch.md#seeders) | | The model checks none. |

The two simulations at real rates are `patchswarm-lab sim scenarios/kestrel-1k-whole.toml --disk-mb-s 500` and `sim scenarios/kestrel-25k-20th.toml --engine messages`. Their lines allow 105.5 minutes.
[The journal](the-launchs-time.md) says where their time goes.

The real launches of 10,000 and more had lines at a twentieth to a fiftieth of the real rates, which raises their scores. [The journal](fifty-thousand.md) has the method and the causes.
The model's last saves are within 2% of those two simulations, and its median and slowest waits within 5%. On the real launches, at `efefe89`, its slowest 1% waited **up to 8.4% too little**.

In the simulator, `stampede-culprits` expels each of its thousand polluters within 0.8 key intervals while one of its two origins crashes
(`patchswarm-lab sim scenarios/stampede-culprits.toml`). [A launch at real rates](slack-for-expulsions.md) takes 0.28.

With [a list of seeders](../docs/guide/without-a-store.md#list-the-seeders), two simulated origins make 1,234 handshakes for 5,000 players and 1,280 for 50,000. Their bytes besides blocks grow from 20 MB to 28
(`patchswarm-lab sim scenarios/listed-5k.toml --engine messages`, and `listed-50k.toml`).

## Promises under random faults

The simulator draws launches at random, in [two families](../lab/sim/README.md). None passed on a bad block, saved a wrong file or
expelled an honest peer. [The journal](why-promises-were-late.md#what-still-fails) goes through the earlier failures.
Of the latest, [more than half are untraced](bugs/some-late-launches-are-untraced.md).

| family | build | launches | broke a promise | how |
| --- | --- | --- | --- | --- |
| faults piled up, and as many as 60% attackers; from seed 44000000, with 19 of the 28 attacks | `4c31069c` | 20,000 | **106**, against a target of 20 | An expulsion, a proof or a verdict on a clock came late. All 284,948 players saved the patch. |
| the same family, from seed 61000000 | `cc6223cc` | 2,000 | **19**, as many as at `f24b8f31` | Promises 4 and 5. [In one, no player finished in time](seeds-after-five-changes.md). |
| the same family, from seed 90000000 | `2e01df7c` | 10,000 | **55** | [19 were late with an expulsion or a proof, and 36 judged a clock late or wrongly](ten-thousand-launches.md). |
| the same family, from seed 97000000 | `1c3373c7` | 10,000 | **17** | [11 were late with an expulsion or a proof, 3 judged a clock late, and in 3 some player did not finish](proofs-on-a-busy-line.md). |
| what a studio could really meet | `2b1392a` | 266 | 0 | |

The command is `patchswarm-lab sim --random`.

## One player and one origin

On 38 paths, from 2 to 290 Mbit/s, with round trips of 20 to 690 ms and up to 5% loss, a lone player waits at most 1.02 times as
long as with TCP and BBR. The build is `efefe89`, and the command is `bench/paths/lone_player.py --random 30 --seed 41`.

![The share of the line that a lone player gets, beside TCP](../bench/results/lone-player-seed-41.png)

On 30 paths with small packets, reordering, managed queues or a policer of UDP, it waits a median of 1.03 times as long as with the better of CUBIC and BBR, and
at most 1.05 times on 21 of them. Without a policer the worst is 1.07. The five policed paths take 1.06 to 1.64, and the most where the round trip is long. That is one run
of each on four cores of a shared machine. The build is `bba0702`, and the command is `bench/paths/real_paths.py --seed 2`.

## One player beside nginx

A player downloads from one seeder, over a link with no limit, until its file is verified and synced. It runs by turns with nginx, curl and b3sum.
Each end has 16 cores of a quiet EPYC without GFNI, and the programs have the `quick` profile. Speeds are in MB/s.

| patch | build | patchswarm | nginx, curl and b3sum | ratio of the medians | target | player's MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 4 GiB on ext4 | `82237fca` | 1,129, 1,122, 1,071 | 408, 415, 383 | **2.75** | 3 | 106 |
| | `7b128498`, one run on another such machine | 1,021 | 445 | **2.29** | | 69 |
| 128 MiB in tmpfs | `ca4faf89` | 447, 400, 337 | 441, 470, 390 | 0.91 | 0.8 | 47, 48, 67 |
| | `b72c93a3` | 30, 30, 32 | 487, 528, 398 | **0.06** | | 36, 37, 37 |
| 10 GiB in tmpfs | `ca4faf89` | 802, 747, 807 | 613, 520, 571 | **1.40** | 1.5 | 70, 69, 69 |
| | `b72c93a3` | 371 | 610 | **0.61** | | 60 |

```sh
bench/download/run.py --program target/quick/patchswarm --cores 16 [--dir /dev/shm --patch-mib 128]
```

With `--memory-mib 1024`, a download of 4 GiB writes 1.05 bytes to the disk and reads 0.94 for each one saved. In the simulator, `ten-gigabit` keeps
10 Gbit/s over 40 ms 79% full. With blocks of 256 KiB, simulated players read **5.0 to 6.3** bytes for each one that they upload in `million-50th` and the `kestrel-20th` launches, and **10.2** in `uneven-lines-long`, against a target of 4
([the journal](whole-batches-in-turns.md)).

## Installing

`bench/install/run.py --paks 1` installs a game of 3 GiB, half libraries and half random bytes, on ext4, with four cores at each end and no limit on the line. The rival is `curl | zstd | tar`, sync and b3sum.
The builds ran by turns, and each hotfix once.

| | `b72c93a3` | `c770f866` | target |
| --- | --- | --- | --- |
| a first install, s | 11.0, 14.7, 11.3 | 5.0, 4.9, 4.5 | |
| that over the rival's time | 1.63, 1.81, 1.62 | 0.72, 0.66, 0.61 | 0.8 |
| its memory, MiB | 57 | 109 to 119; 33 with `--gbit 0.2 --game-mib 272` | 256; 64 |
| bytes on the device for each one installed, with `--memory-mib 1024` | | 2.68 | 3 |
| one line changed in the pak: s, and copies of the game read from the device | 5.6, 2.0 | 1.75, 1.0 | 1.1 copies |
| the same with `--quick` | | 0.55, 0.01 | |

**Except on Linux, a pak that is rewritten in place is hashed twice** without `--quick`. [The journal](installing-at-the-speed-of-the-disk.md) has more.

A first install fits in 1.05 games of free disk, against a target of 1.1: `--game-mib 2048 --paks 4 --level 1 --repeats 0 --hotfixes` ran once with a tmpfs of 2,150 MiB as its `--dir`.

The command and the example launchers installed by turns, with two cores at each end. The machine was overloaded, so only the CPU times of the larger game can be compared.

| `bench/install/run.py --paks 4 --level 1 --launchers RUST C` | the command | Rust | C |
| --- | --- | --- | --- |
| `--game-mib 48`, s | 0.61, 0.69, 0.66 | 0.55, 0.76, 0.65 | 0.69, 0.78, 0.70 |
| `--game-mib 2048`, s | 6.0, 8.3, 27.0 | 6.5, 8.3, 42.4 | 5.2, 11.3, 21.8 |
| its median CPU-seconds | 10.7 | 11.2 | 11.3 |

## After the last byte

`bench/last-byte/run.py --patch-mib 6144 --mbit 2000` keeps a download out of the page cache, on a disk that reads about 1.6 GB/s. The builds ran by turns. One more run of the earlier build passed its time limit while the machine was held up.

| seconds from the last byte to `saved` | `a09f22b3` | `54177526` |
| --- | --- | --- |
| `get` | 2.56, 2.89 | 0.06, 0.04, 0.06 |
| `update`, a first install | 2.01, 2.40 | **1.09, 2.64, 2.86** |

**`update` shows no gain at that rate,** though it does with 2,300 MiB at 1 Gbit/s. [The journal](after-the-last-byte.md#figures) has both.

## A hotfix

`tools/month/hotfix.py GAME` changes one line inside the largest file, with a following origin and a mirror on loopback. The game was 0 A.D.'s data: 3.3 GB, nearly all in one pak. Everything shared two cores of a busy machine.

| | measured | target |
| --- | --- | --- |
| what a hotfix adds to the servers, five hotfixes | 0.7 to 1.7 MB, or at most 0.06% of the game | 1% |
| from the end of `promote` to the end of `update --quick`, with a new ticket | 1.8 to 2.3 s | 5 s |
| what a player keeps of its first 424 MB, one run | 99.4% | 95% |

These players came before the origin served the release, and so took its 50 bytes from the mirror. With no mirror, three more waited for the origin, and took 3.5 to 4.1 s.

In mid-launch, a hotfix costs about its own bytes. It came at a third of a simulated `kestrel-20th`, once, and of `hotfix-30` on real processes, three times, on a busy machine. [The journal](hotfixes-in-the-lab.md) has each run.

| beside the same launch with none | simulated | real | real, when each release had its own swarm | target |
| --- | --- | --- | --- | --- |
| 0.1%: the slowest 1%'s wait | +0.3% | -0.7 to +1.5% | +12 to 16% | +3% |
| 0.1%: the studio's bytes | +0.7% | -1.5 to +0.4% | +4% | +3% |
| 5%: the slowest 1%'s wait | +5.0% | +3.9 to 4.5% | +16 to 21% | +8% |
| 5%: the studio's bytes | +5.1% | -2.0 to +6.0% | +9 to 12% | +8% |
| the worst second's deliveries, over the rate before | 88% and 84% | **60 to 91%**, and 57 to 82% with no hotfix | 0 to 5% | 80% |

In `kestrel-20th-stay`, players that had finished got a hotfix of 0.1% in 4.9 s, and one of 1% in 9.9 s, and went on serving. One of 5% took 27.7 s, which is **2.2 times the target**.
The command is `patchswarm-lab sim scenarios/kestrel-20th.toml --hotfix at_s=110,percent=0.1`.

`bench/updates/unlock.py` times [a pre-load](../docs/guide/pre-loads.md#a-pre-load) of a 2 GB game, from the start of `unlock` to `saved`. The yardstick is `tar --zstd -x`, a sync and one hash.
They ran by turns, on three cores of a busy machine.

| | from `unlock`, s | yardstick, s |
| --- | --- | --- |
| a first install | 5.5, 5.7, 5.2 | 8.9, 8.8, 6.7 |
| an update that adds a quarter of the game | 3.0, 3.0, 2.3 | 3.7, 3.2, 3.0 |

## Sharing a home's line

The build is `efefe89` or the commit before it, and the command is `bench/paths/manners.py`. [The
journal](one-governor.md#figures) has more trials.

| a home's line, up and down in Mbit/s | median rise in ping during a launch, ms; the target is 25 | 99th percentile; the target is 60 |
| --- | --- | --- |
| 60 and 300 | 16, 14, 14 | 29, 29, 28 |
| 15 and 150 | 17, 16, 16 | 31, 33, 34 |
| 6 and 40 | **27**, 19, **27** | 57, 59, **63** |

Today's build keeps a longer queue on a downlink that limits its player. At 5 and 37.5 Mbit/s, `manners.py ping bench/paths/slow-lines.toml` shows **37 to 38 ms, and 71 to 73** at the 99th percentile.

Beside a TCP download on a line of 40 Mbit/s, we take 17 Mbit/s and TCP keeps 20. Beside BBR on a long path, we get only a fifth of the line.
Behind PIE or a buffer of 15 ms, today's build leaves CUBIC 22 of 50 Mbit/s, and a game loses under 0.1% of its packets. [The journal](queues-that-drop.md#the-figures) has the method, and the lines where TCP gets less.

## A seeder

On a 32-core EPYC without GFNI, with the `quick` profile. The builds ran by turns. The journal has [each change's gain](a-seeder-in-shards.md#results), and [the roofline](mixing-a-series.md#what-a-byte-costs).

| what | command | `82237fca` | `7b128498` | target |
| --- | --- | --- | --- | --- |
| processor time on 2 cores with 12 players, in CPU-seconds a GB | `bench/source/run.py --repeats 1` | 1.63, 1.74, 1.77 | 1.92, 1.99, 2.03 | |
| that over nginx's with TLS | the same | **1.23, 1.18, 1.21** | 1.43, 1.34, 1.56 | 1.0 |
| its rate over nginx's, from the players' start until they have saved | the same | **0.94, 0.79, 0.81** | 0.61, 0.82, 0.83 | 0.9 |
| Gbit/s on 8 cores, to 2,000 players | `load-seeder --phase-s 8` | **27.4, 26.8, 26.9** | 22.8, 20.3, 21.2 | twice `7b128498`'s |
| with a quarter of them hostile | the same | 12.4, 14.0, 11.5 | 12.8, 11.2, 13.2 | |
| and in a mass conviction as well, in which no honest link was dropped | the same | 9.5, 14.1, 8.1 | 10.5, 8.1, 8.6 | |
| whether every player had the log of culprits within a key interval, and within the phase | the same | [**no, no, no**](a-seeder-in-shards.md#a-late-log-in-the-load-test) | yes, yes, yes | yes |
| the most memory in those, in MiB | the same | 826, 836, 809 | 638, 641, 606 | 1,024 |
| a callee's time for a handshake and its close | `cargo run --profile quick -p patchswarm-net --example handshakes` | | **331 to 342 µs**, in an earlier build | 300 |

## Parts

| what | result | measured in |
| --- | --- | --- |
| an update between two real versions of a 194 MB game engine | 5.2 MB, about the size of HDiffPatch's delta; the worst of five pairs is 1.05 times that (`bench/updates/pairs.py`) | [Updates](updates.md#sizes) |
| a one-line hotfix that shifts a pak of a 3 GB game | adds 1.5 MB to the servers; a player fetches 8 kB, and one in mid-download keeps about all that it had (`bench/updates/hotfix.py`) | [A hotfix costs what it changes](a-hotfix-costs-what-it-changes.md#result) |
| a crowd of culprits, five hops from players with 3.75 Mbit/s: `patchswarm-lab sim scenarios/mass-conviction.toml`, with more `tickets` | 12,500 in one second are shut out in 0.59 key intervals, and 48,000 in 1.79. **Many more break promise 4.** | [Whole keys](bugs/a-short-id-could-shut-out-an-honest-peer.md) |
| a player that has finished, and has nothing to upload | 0.20% of a core | [Less to do](less-to-do.md#deadlines-and-one-step-a-turn) |
| a small swarm, servers and all, that wants 3.1 or 4.1 times the processor time that it has (one run each) | 72% and **39%** of its proportional goodput, and **expulsions in 12 and 26 s**. The gentler `bench/overload/run.py` gives 95%. | [Less to do](less-to-do.md#overload) |
| a player that waits for blocks, with 24 links (`bench/idle/run.py --waiting`, one run on a busy machine) | **0.55% of a core and 38 wake-ups a second**, against targets of 0.3% and 30 | [Less to do](less-to-do.md#deadlines-and-one-step-a-turn) |
| rewriting 100,000 files in place | 251 MiB of memory, against a limit of 256 | [A seeder's lock, and other mends](a-seeders-lock.md#memory) |
| one player downloading 40 GB on loopback | 214 MB/s, in 73 MiB of memory | [A 40 GB patch](a-40-gb-patch.md) |
| a seeder whose patch does not fit in memory | reads 0.79 bytes from disk for each byte that it uploads | [A seeder with a cold disk](a-seeder-with-a-cold-disk.md) |
| decoding, beside ISA-L | 3.6 times as fast with GFNI, and 1.2 times with AVX2 | [The coding kernel](coding-kernel.md) |

## The store

[`bench/store/run.py`](../bench/store/run.py) measures these against MinIO on loopback, with all files in memory, on a busy machine of 32 cores. [The journal](the-store.md) has every run.

| case | result |
| --- | --- |
| A one-line hotfix to a 3 GB game, from an empty runner | `push` moves 6 to 7 MB, and takes 2.3 to 2.7 s. Copying the bucket down, `release --base`, `promote --copy` and copying it up moved 3 GB, and took 7.3 to 7.7 s. |
| 5,000 releases in the ledger, in place of five | The ledger has 785 KB, and each change writes it once more for each channel. `push` takes 1.4 s in place of 1.3. The other commands, and a player's `status`, `verify` and `update` with nothing new, take 20 to 90 ms, which is 1.4 to 2.1 times as long. With a folder for the store they take 14 to 57 ms, which is 1.7 to 3.2 times. At d38417bb [no ratio is above 2](the-store.md#a-third-try-in-place). |

## The ticket service

A launch of 250,000 players in half an hour needs 139 tickets a second. [`bench/tickets/run.py`](../bench/tickets/run.py) asks for them with RS256 tokens, each from a new account and on a new TLS connection, 128 at once.
These are one run of 20,000, with a development build. The server, MinIO (in memory) and the callers all shared **one core**.

| | new accounts | the same accounts again |
| --- | --- | --- |
| tickets a second | 167 | 210 |
| the server's processor time for each | 1.2 ms | 0.9 ms |
| the server's memory | 63 MiB | 64 MiB |

So that launch takes about a sixth of a core. The service uses half of a machine's cores, and at most four. A new ticket costs one read and one write of the records, and at most 128 wait there, so a bucket that takes 100 ms for the two allows 1,280 a second. No cloud's bucket has been tried.

## The last comparisons

These ran by turns on a quiet 32-core EPYC without GFNI, with `--net kernel` and `TMPDIR=/dev/shm`. Builds have the `quick` profile, and the baseline `--release`. Every player saved, and no promise broke.
Each row of `launch-100` is `patchswarm-lab run scenarios/launch-100.toml --seed N`, or `bench/libtorrent/run.sh --runs 1 --seed N`.

| `launch-100` | seeds | slowest 1%, s | median, s | longest, s | score | the studio's share | CPU-seconds a GB | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `966b34b1` | 9731 to 9733 | 42.5, 43.6, 41.6 | 39.6, 39.8, 40.2 | **62.6, 46.7, 46.9** | **1.187, 1.219**, 1.161 | 31% | 20.3, 20.0, 20.2 | 53, 53, 53 |
| `7b128498` | the same | 41.1, 41.4, 41.0 | 40.2, 40.0, 40.3 | 41.7, 43.1, 41.3 | 1.150, 1.157, 1.147 | 31% | 28.1, 24.0, 24.8 | 49, 49, 50 |
| `c1fa0f70` | 9721 to 9723 | 45.0, 40.5, 46.3 | 40.0, 40.0, 39.6 | 46.4, 40.5, 49.7 | **1.256**, 1.146, **1.295** | 31% | 22.6, 22.7, 22.0 | 54, 54, 55 |
| the baseline, `6719d21` | the same | 47.4, 44.1, 44.2 | 46.2, 43.0, 42.9 | | 1.326, 1.247, 1.243 | | 49.5, 44.2, 42.8 | 38, 39, 38 |
| libtorrent | the same | 62.7, 61.1, 61.0 | 42.2, 42.1, 41.6 | 63.9, 63.2, 61.7 | 1.75, 1.71, 1.70 | | 48.8, 49.2, 49.8 | 116, 91, 102 |
| `3da6b4ce`, a trial | 9701 | 40.8 | 39.8 | 40.8 | 1.149 | 31% | 19.6 | 53 |
| the baseline | the same | 45.6 | 44.0 | | 1.290 | | 46.3 | 40 |
| libtorrent | the same | 64.2 | 42.2 | 65.4 | 1.79 | | 47.1 | 95 |

**The slowest 1% wait longer than with 7b128498 on all three seeds,** by 1 to 5%, and longer than with the baseline on one. The cause is [one or two stragglers](bugs/a-slow-player-falls-behind-early.md).
Processor time is 0.72 to 0.84 of 7b128498's, and about half of the baseline's.

| `bench/libtorrent/homes.sh` | seeds | slowest 1%: ours | libtorrent | median: ours | libtorrent |
| --- | --- | --- | --- | --- | --- |
| behind NATs, `966b34b1` | 9731 to 9733 | 47.5, 43.5, 43.9 | 112.0, 108.6, 108.4 | 37.7, 39.5, 37.7 | 50.8, 47.5, 39.5 |
| the same, a trial of `3da6b4ce` | 9702 | 42.7 | 107.0 | 36.6 | 46.2 |
| no NATs, `c03bfdee` | 9711 to 9713 | 35.9, 37.1, 37.2 | 55.0, 54.6, 54.4 | 31.7, 30.8, 32.4 | 40.0, 37.5, 38.1 |

At their peaks libtorrent used 93 to 100% of the processors, and we used 67 to 87%. `home-networks` and `update-100` were not run beside 7b128498.

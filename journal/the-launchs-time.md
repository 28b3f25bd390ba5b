# Where the launch's time goes

## The question for a larger machine

The whole 40 GB has run with 125 players and four seeders, and 258,004 peers with 4 MiB. Neither says where the time goes when
a player chooses among thousands of neighbours and hundreds of seeders for a long time. Two runs on the real state machines can:
`kestrel-1k-whole` for length, and `kestrel-25k-20th` for width. Each needs about ten core-hours and 30 to 50 GB, so they run on
one borrowed machine of 32 cores, the largest on offer. The simulator does not span machines.

**This is not the full size,** which is 250,000 players and 40 GB. That would take about 3,300 core-hours and 6 TB of records in the
simulator, and 10 PB of disks on real processes. Each run here is a 250th or a 200th of that work. Both have 5% attackers, NATs, crashes, leaving seeders and a dead origin.

## The limit

- **The last save: 6,333 s, or 105.5 minutes.** Somebody on a line of 75 Mbit/s comes at 1,800 s. The bare 40 GB take 4,267 s there, and packets' headers and blocks' signatures 266 s more.
- **The typical wait: about 4,000 s.** A maximum flow over all uplinks gives everybody the patch in 3,716 s at best. With headers, and 98% of each line in use, payload can fill 92.8% of an uplink.

## Before the work on speed

Times are simulated seconds from release. Those of the wide run are multiplied by 20, which overstates whatever takes a fixed time, such as joining.

| | length: 1,032 peers, 40 GB, disks of 500 MB/s, at `beb08b7a` | width: 25,804 peers, 2 GB, at `d891b4bc` |
| --- | --- | --- |
| **last save; over the limit** | **6,746; 1.065** | **6,580; 1.039** |
| arrived: half, 90%, last | 538, 1,201, 1,800 | 528, 1,230, 1,800 |
| first block | 539, 1,202, 1,801 | 544, 1,248, 1,816 |
| last block | 5,000, 5,569, 6,663 | 5,032, 5,572, 6,576 |
| saved | 5,082, 5,654, 6,746 | 5,036, 5,576, 6,580 |
| the long tail, from 90% to the last | 1,092 | 1,004 |
| a wait: typical; slowest 1% | 4,409; 4,945 | 4,324; 5,020 |
| the first 90%'s wait: receiving at the line's rate | 36.1% | 36.7% |
| waiting for senders, and headers | 61.4% | 62.2% |
| waiting for the disk, to save | 1.8% | 0.1% |
| crashed; joining; waiting for a key | 0.7%; 0.01%; 0.01% | 0.6%; 0.4%; 0 |
| uplinks filled with payload until 90% had saved: players; servers | 89.0%; 89.3% | 90.7%; 88.6% |
| the same after that | 25.5%; 8.8% | 47.2%; 8.8% |
| a running player's processor; its disk | 11% of a core; 8% busy | 12%; not charged |
| a seeder's processor, over the whole launch | 61% of a core | 64% |
| the last 1% | ten on slow lines, who came at 1,560 on average, and were receiving for 88% of their wait | 238 on slow lines; 1,530; 90% |
| violations | none | none |
| cost of the run | 40 minutes, 13.4 core-hours | 30 minutes, 15.2 core-hours |

The lines' figures are counted from the peers' records. Processor and disk times are what the simulator charges for the work that the real code did, at [prices from real runs](charging-for-processor-time.md).

**Until 90% have saved, the machines are sending.** Every uplink is within four points of its limit, and downlinks wait for that. Only more uplink, or fewer wasted blocks, can shorten the typical wait.

**The last ones are last because they came last, on the slowest lines.** No fault struck them, and the servers were nine tenths idle. Of the last player's 413 s over the limit, 82 were the hashing before the save, and the rest a downlink that was not full.

## What only these sizes showed

- **The earliest slow players wait longest.** Among 25,000, those on slow lines who came in the first half second waited 269 to 297 s, where later ones waited 238. With 64 players the worst is 244.
- **Attackers took 3% of all blocks.** A flooder took 3.1 patches in both runs.
- **3 to 6% of the blocks that players mix never arrive.**
- **With a disk's speed charged, 3,022 links to honest peers were cut as stalled.** The wide run, which has no such disk, cut none.

## After it

The same two runs, with [full downlinks](a-full-downlink.md), hashing before the last byte, less slack for full lines, allowances, and the mends for real lines. Those pages say what each gains by itself.
Each is one run of seed 1, on a machine of the same size. Later mends of allowances and proofs are not in them.

| | length, at `6df408dc` | width, at `d71c4e19`, times 20 |
| --- | --- | --- |
| **last save; over the limit** | **6,389; 1.009** | **6,410; 1.012** |
| arrived: half, 90%, last | 538, 1,201, 1,800 | 528, 1,230, 1,800 |
| first block | 539, 1,202, 1,801 | 544, 1,246, 1,816 |
| last block | 4,982, 5,502, 6,383 | 4,956, 5,514, 6,404 |
| saved | 4,988, 5,518, 6,389 | 4,960, 5,518, 6,410 |
| the long tail, from 90% to the last | 871 | 892 |
| a wait: typical; slowest 1% | 4,380; 4,615 | 4,346; 4,676 |
| the first 90%'s wait: receiving at the line's rate | 38.2% | 38.0% |
| waiting for senders, and headers | 60.9% | 60.9% |
| waiting for the disk, to save | 0.2% | 0.1% |
| crashed; joining; waiting for a key | 0.6%; 0.01%; 0 | 0.6%; 0.3%; 0 |
| uplinks filled with payload until 90% had saved: players; servers | 89.9%; 90.8% | 90.9%; 89.4% |
| the same after that | 34.6%; 9.8% | 45.9%; 7.6% |
| a running player's processor; its disk | 12% of a core; 8% busy | 12%; not charged |
| a seeder's processor, over the whole launch | 65% of a core | 68% |
| the last 1% | ten on slow lines, who came at 1,569 on average, and were receiving for 93.5% of their wait | 238 on slow lines; 1,534; 93% |
| the studio's bill | 52.9%, from 53.4% | 52.6% |
| violations | none | none |

## After the packet loop, turns and the new forecast

The long run again, at `de2fce4d`: one run of seed 1, in 36 minutes and 34 GB. The wide run was not repeated. The simulator's prices for processor time are still those from before the packet loop.

| | length, at `6df408dc` | at `de2fce4d` |
| --- | --- | --- |
| **last save; over the limit** | 6,389; 1.009 | **6,411; 1.012** |
| arrived: half, 90%, last | 538, 1,201, 1,800 | the same |
| first block | 539, 1,202, 1,801 | the same |
| last block | 4,982, 5,502, 6,383 | 4,868, 5,538, 6,404 |
| saved | 4,988, 5,518, 6,389 | 4,874, 5,542, 6,411 |
| the long tail, from 90% to the last | 871 | 869 |
| **a wait: typical, and over its limit;** slowest 1% | 4,380, 1.095; 4,615 | **4,275, 1.069;** 4,614 |
| the first 90%'s wait: receiving at the line's rate | 38.2% | 40.1% |
| waiting for senders, and headers | 60.9% | 59.0% |
| waiting for the disk; crashed | 0.2%; 0.6% | 0.2%; 0.6% |
| uplinks filled with payload until 90% had saved: players; servers | 89.9%; 90.8% | 91.9%; 90.8% |
| the same after that | 34.6%; 9.8% | 51.4%; 11.9% |
| players' blocks that never arrived | | 0.9% |
| a player's processor; its disk | | 13.6 s for each GB; 285 s in all |
| the last 1% | ten on slow lines, who came at 1,569 | nine on slow lines and one on cable, who came at 1,598 |
| honest links cut | 3,727 | 0 |
| the studio's bill | 52.9% | 53.3% |
| violations | none | none |

The typical wait fell by 2.4%, and the last save came 22 s later. The stalled links were the simulator's own bug: it charged its check of a save to the player's drive.

## What stands in the way

- **The last save is 1.2% over its limit.** The tail is the late arrivals' own lines, and no other machine can take that work over. Only smaller headers could lower the limit, by up to 4%.
- **The typical wait is about 7% over its limit.** Players' uplinks carry 91.9% of payload where 92.8% is possible, and servers' 90.8%. Attackers take some of that. The rest is probably the start and the end of the launch, when newcomers have nothing to send and those who leave take their uplinks with them.
- **Flooders took 2.4 to 2.5 patches each** in the runs before, down from 3.1. The allowance covers only what the studio sends.
- **The worst slow player of the 25,000 waited 279 s,** where the median of its kind is 231. A launch of 240 players did not show it.
- **Processor time on real machines is the next bottleneck for scale,** and these runs only charge it at a price. [The packet loop](a-packet-loop-without-tasks.md) has the measurements.

The five runs used 94 core-hours of borrowed machines.

# 20,000 players, and a launch at its real proportions

**The problem.** Our largest run had 10,000 players, and every large run had slow links, small blocks and a small patch. Either limit could
hide a fault, so we ran one launch of each kind at `efefe89`. The machines were virtual, with 8 cores each. [The reports](../bench/results/README.md) have the rest.

| | `kestrel-20k` | `kestrel-real` |
| --- | --- | --- |
| players, patch and block length | 19,000 and 1,000 attackers; 64 MiB; 16 KiB | 119 and 6 attackers; 4 GB; 256 KiB |
| links | a twentieth of the real rates, in two regions 80 ms apart | the real rates, with NATs and 60 ms, shaped by the kernel |
| machines | 160, and the median one was 93% busy at its peak | 33, each with its own disk |
| promises | all held | all held |
| slowest expulsion, in key intervals | 1.68 | 1.01 |
| score; the aim is 1.28 | **1.333** | 1.262 |
| equal sharing would score | 1.132 | 1.174 |
| overhead | 3.9% | 0.2% |
| CPU-seconds a GB | 77 | 14.5 |
| the flow model's median and slowest 1%; the aim is within 5% | 2.4% and **8.4%** short | **6.1%** long, and 4.6% short |
| the model's score | 1.315 | 1.239 |

**Scaling down costs more than scaling up.** With real blocks the overhead is a twentieth, and the processor time a fifth. An overhead of 3.9% is about as much as the
0.05 by which `kestrel-20k` misses its aim.

**The slowest lines set the score in both.** In `kestrel-real`, fibre and cable players scored 1.11 to 1.18, and those with 75 Mbit/s scored 1.26. In
`kestrel-20k` a slow player received about 117 blocks in 5 s, where its line carries about 135 after headers. The model gives such players fuller lines, which is
where it errs: their median is 164 s in the model and 177 s in the run. We have not yet found how much of that is the controller's margin and how much is the
shares that senders give them.

**What this means for the full launch.** The model predicts a last save at 6,810 s of the 7,200 allowed, and has not been fitted to these runs. At 4.6% more
that leaves about a minute, and at 8.4% more it misses. `kestrel-real` is the closer likeness.

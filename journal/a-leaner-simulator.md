# A leaner simulator

**The aims.** All 258,004 peers of `shape-250000` were to fit 55 GB, and so a machine of 62. And a block was to cost half of what it did at `7b128498`. **Both are missed.**
Memory fell by 18%, to an estimated 85 to 100 GB, and a block costs 0.70 of what it did. No report changed: we compared those of `8d381e4a` on 92 random launches of five kinds, on
four seeds of `kestrel-20th`, and on the launch below.

## Memory

55 GB is 213 KB a peer. We scaled the launch down to 2,599 peers, and gave 15 of them so many tickets that it had 2,992 culprits. An allocator that sampled one allocation in
128 KiB, with its stack, showed the heap at its peak. The changes went into three builds, so each one's gain is read from the profiles, to about 1 KB.

| change | before, KB a peer | after |
| --- | --- | --- |
| The address book is one sorted list. An entry is its own key, and shares its introducer's name. | 32 | 20 |
| A link keeps a fingerprint of each contact that it has been told of, and not the contact. | 12 | 2 |
| A simulated link has one record of incoming chunks, and room for losses only while there are some. | 22 | 13 |
| A fetcher has queues only for neighbours that have offered something, and drops emptied trees. | 16 | 4 |
| Positions in the logs lie side by side (`FlatMap`), and not each in a box. | 13 | 5 |
| So do shares, senders, chains and introducers. A B-tree of three entries has room for eleven. | 15 | about 7 |
| A verified batch is remembered by its hash. | 7 | 1 |
| A simulated host that never restarts keeps no labels. | 7 | 1 |
| Simulated hosts share their workers' buffers. | 4 | 1 |
| An outlet's planned mix is in a box. | 5 | 4 |
| The queue of proofs to collect grows by eighths. | 7 | 6 to 7 |
| **all that is allocated** | **320** | **252** |
| **resident, MB in all** | **1,085** | **894** |

With 10,324 peers and the scenario's own share of culprits, a peer takes about 305 KB. It took 360 at half that size, and 368 in [the run of 103,204](the-widest-simulations.md).
The 2,900 further culprits added 47 KB, or 16 bytes a pair. That gives the estimate. By the same sums the old build needed 110 to 120 GB. Our earlier guess of 150 had scaled a run with the list of seeders by a ratio that included the list.

**What stands in the way.** The heap is flat. After the book, no place has over 5%, and fifty make up 70%. A player has about 35 links at the peak, and some twenty parts each keep
100 to 600 bytes for every one. The allocator adds another quarter.

| on 2,584 peers, up to the peak | resident, MB | CPU-s |
| --- | --- | --- |
| mimalloc, which stays | 774 | 144 |
| jemalloc | 676 | 159 |
| glibc's | 647 | 179 |

On 10,324 peers jemalloc saved 11% and cost 11%. None of them reaches 55 GB. mimalloc without huge pages saved 4% and cost 16%, and purging at once saved 1%.

We did not build these:

- *Compress idle hosts, or page them out.* Nearly every host runs in every slice of 30 ms, and a launch has over a thousand slices. Packing two thirds of them each time would take over an hour.
- *Spread the hosts over several machines.* They share only packets, proofs and the colluders' findings, and the checker already merges machines. It is the one way that we see to go much wider.

## Time

Runs by turns differed by 24% on this busy machine. So all builds ran at the same time on one core, where they meet the same neighbours, and that on three cores. Their ratios then agreed within 3%.

| `kestrel-20th`, one thread, CPU-s | seed 4101 | 4102 | 4103 | of the first row |
| --- | --- | --- | --- | --- |
| `7b128498` | 87.0 | 85.6 | 87.1 | 1 |
| `8d381e4a` | 74.6 | 71.8 | 74.1 | 0.85 |
| `e30eeba6` | 60.9 | 60.9 | 59.6 | **0.70** |
| the same, with an acknowledgement for every 20 packets and not 10 | 58.6 | 58.0 | 61.0 | 0.68 |

The last row moved median waits by under 0.3%. It would draw every seed's launch anew for 2%, so we left it out. [The earlier 0.75](less-to-do.md) was of smaller launches.

| each row adds to the last; the first 70 s of seed 1 | of `8d381e4a` |
| --- | --- |
| Most of the changes to memory above. Arrivals, deliveries and acknowledgements wait in rows, and not in the agenda's heap. A packet reuses the box of the last one read. The scheduler's sets are flat. Checks look up pages once for each generation, and a dial lists our links only if the book has a candidate. | 0.92 |
| A map's keys lie apart from its values. A request first looks whether any neighbour could have credit. | 0.87 |
| Before a host's slice, its packets and its process are prefetched. | 0.855 |
| So are its transport's links, with their shares and senders. | 0.82 |
| So is the node, with its links, suppliers and outlets. | 0.805 |

We did not time the first row's parts alone. By the profiles, the reused boxes took the allocator from 3.2% to 1.9%, and the rows took the agenda from 5.8% to about 4.7%.
We kept only the prefetches that the simulator can make by itself. The others needed a method in ten of the product's types, and the whole launch costs 0.82 without them.

**Two wrong guesses.** We took values beside their keys to be quicker than boxes, but a search then strode over the values, and some look-ups grew dearer until the keys were moved.
And we expected most from skipping steps whose inputs had not changed. But all of a node's steps are 26% of the time, and its dearest, asking for blocks, is 4%.

**What stands in the way.** The network is about 30%, handing inputs to the node 10%, jobs 7% and the checker about 5%. No function has over 6%, and that one is `memmove`, for hundreds of callers.
A host's slice brings only about one block, on links that the other hosts have pushed out of the cache. A slice cannot be longer than the quickest path. So half needs fewer packets or a smaller node, and not quicker code.

## A real player

`bench/loop/run.py` ran both builds' players in one launch, on three busy cores. The figures are per cent of a core, and the gain is near the noise.

| | `8d381e4a` | `e30eeba6` |
| --- | --- | --- |
| 50 Mbit/s, seeds 31 and 33 | 5.89, 5.86 | 5.65, 5.67 |
| 4 Mbit/s, seed 32 | 1.84 | 1.79 |

Waits were within 0.3 s of each other, and memory within 2%: a real player's is mostly blocks.

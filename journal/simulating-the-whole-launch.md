# Simulating the whole launch

The aim is all 258,004 peers of `kestrel`, with a scaled file, in an hour and 120 GB on 32 cores. That allows 450 KB and 310 ms a peer.
This page ends with 103,204 peers run, at 280 KB and 124 ms each. [The simulator's page](../lab/sim/README.md#large-launches) has the current figures.

All figures are single runs of the `quick` profile, on up to five cores of a 2.8 GHz Xeon with a load of 20 to 230. Times are good to about 20%.

## Memory

A sampling heap profile of 1,086 peers with 5,042 culprits had 464 KB a peer at its peak before, and 320 after. The changes went into one build,
so each one's gain is read from the two profiles, by where the memory was allocated. Under 2 KB is below what the profile listed.

| change | before, KB a peer | after |
| --- | --- | --- |
| Maps with a large value for each link are sorted lists of boxes (`SlimMap`). Rising keys had left each B-tree half empty. A time takes 8 bytes, not 16. | about 80 | about 45 |
| The same for the address book | 35 | 22 |
| The same for open generations. One node of that B-tree took 23 KB. | 16 | 2 |
| A simulated file keeps only the pages that differ from the patch. | 14 | under 2 |
| A simulated disk has a pointer for each proof, and no key beside it. | 14 | under 2 |
| Peers with one register share their expanded keys. | 11 | under 2 |
| The queue of outputs gives back its room. | 8 | 4 |
| The queue of proofs to collect takes two bytes a culprit, not four. | 15 | 8 |
| A lane's streams are in a list. | 8 | 2 |

The maps, times and queues are the product's own, so real players gain too.

With `--spill` the records wait in a file. They were 28 KB a peer at that peak, and grow by about 170 bytes a block.

## Time

The profile stays flat, and most of it is cache misses. These stood out, or would have with 258,004 peers:

- **The register** took 14% of a launch with 5,042 culprits, and then under 5%. We blamed SipHash, and a quicker hash gained nothing. The time went into probing:
  the tables grew only when nearly full. They now grow early and at once, and names are in a list.
- **One thread passed on every packet.** Each host now posts its own, and the receiver sorts them into the old order. Each origin starts first in a slice. Five busy cores could not show the gain.
- **Colluders listed each other anew for each message**, which was 1.7% with 100 attackers and grows with their square.
- **One lock guarded all proofs.** There is now one for each culprit.
- **The checker asked for each peer whether any peer has an older game.** Only the run of 103,204 showed that, at a sixth of its first step.

| launch | before | after |
| --- | --- | --- |
| 1,086 peers with 5,042 culprits | 171 s; 688 MB | 149 s; 516 MB |
| about 100 peers with 40 GB, for the first 200 s | 197 s; 1,856 MB | 161 s; 597 MB |
| 500 stress launches from seed 81000000, of which 3 fail | 856 s | 611 s |
| `mass-conviction` with 5,000 tickets and keys every 0.8 s, which fails | 17 s | 15 s |

The reports were the same before and after, the violations too.

## The checker

No rule changed, and `scripts/break-builds` caught all 30 flaws afterwards.

- It adds short ids' culprits to the summaries in place, and no longer to a copy of them all.
- It judges eight culprits in a task, and merges breaches after every 128 tasks. Before, a launch with many late peers held a breach for each pair.
- It encodes a simulation's blocks peer by peer, so no list of 128 peers' blocks is sorted on one thread.
- A late proof's extension needs the widest path to a holder, which was a search through all peers for each proof. If the holder with the fastest uplink
  can be reached directly, no path is wider, and that is the answer. Otherwise it searches as before. Builds with debug assertions do both, and compare.

## Large runs

| peers | culprits | list of seeders | memory | processor time | slowest expulsion | a player's longest wait for a proof | overhead |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,324, before | 300 | no | 4.5 GB | 830 s | 0.54 intervals | 0.36 | 14% |
| 10,324, with a later protocol | 300 | yes | 3.4 GB | 830 s | 0.63 | 0.21 | 13% |
| 103,204 | 3,000 | no | 29 GB, with `--spill` | 12,800 s | 1.40 | 1.50 | 17% |
| 258,004, at `ac2cdf52` | 7,500 | yes | 117 GB, with `--spill` | 57,100 s | 1.32 | 0.89 | 19% |

None had a violation. The first and third have the protocol of `f24b8f31`. Both limits are 2 intervals.
In the third, the slowest expulsions were at a player that had been restarted after a crash, and took 7 s to catch up. Why it took so long is not traced: a replay takes as long as the run.

The whole launch took 62 minutes on 22 cores, which compilers shared. About a quarter of that was the checker's. We had feared from the third run that it would break promise 4, and had projected 75 to 90 GB.
Both guesses were wrong. Its score of 5.18 says little, since the median wait of 5.7 s is about one key interval. The checker excused 917 bad blocks that were dropped unchecked, and 2 whose witness died, of 139,813.

## What was not done

- **`kestrel-1k-whole`,** with 1,000 players and all 40 GB. We stopped it at 15% and 1,129 simulated seconds, after 6,000 CPU-seconds and in 4.7 GB, for want of cores.
- **A pair of a peer and a culprit** was to cost under 10 µs and 2 bytes. It costs roughly 15 µs, much of it the log's messages and the proofs that really travel.
  It takes two bytes in a player and two in its record, but twelve in the checker's summary, and 128 more for each batch of culprits. The nodes are freed by then,
  and the checker's 24 GB were under the simulation's peak.
- **Checking records as they are made.** The first step still looks ahead, so a rewrite could make it looser unnoticed. A file gives the same memory with no change to a rule.
  The checker keeps 16 bytes for each block sent.
- **A block** at real rates still costs about 215 µs. No function has over 5% of that.

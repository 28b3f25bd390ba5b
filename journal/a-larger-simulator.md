# A larger simulator

> **Partly replaced.** [Simulating the whole launch](simulating-the-whole-launch.md) has the later work, and a run of all 258,004 peers.

The aim is all 258,004 peers of `kestrel`, with a scaled file, in an hour and 120 GB. **It is not met.** The largest run has 30,964 peers, and 100,000 are projected to fit.

All figures are from the `quick` profile, on five cores of a 32-core EPYC with a load of 60 to 100. The launches have the groups of `scenarios/shape-30000.toml`, with other counts.

## What each change gained

A heap profile of 313 peers at their peak had 645 KB a peer before, and 403 after. The changes went into one build, so each one's gain is read from the two profiles, by where the memory was allocated.

| change | before | after |
| --- | --- | --- |
| The labels' file keeps only pages that are not zeros. It had 304 bytes for every block of the patch, long after they were cleared. | 110 KB a peer, with the patch | 24 |
| The ten commonest kinds of line are packed, with numbers for names. | 93 KB | 44 |
| Packets and messages are boxed, and queues give back their room once a second. | about 85 KB | about 20 |
| Ed25519's verdict on a ticket is kept. | 9.4% of the time | 0.5% |

Old and new were then run by turns, three times each on one thread. The reports were the same, and so was the summary of 200 stress launches.

| launch | old | new |
| --- | --- | --- |
| 313 peers | 33.3 to 34.4 s; 330 to 337 MB | 29.6 to 30.8 s; 198 to 204 MB |
| 210 peers, 10 culprits | 14.0 to 15.1 s; 268 MB | 13.8 to 14.9 s; 179 to 182 MB |
| the same with 1,780 culprits, by `burn` | 45.4 to 46.4 s; 495 to 498 MB | 27.1 to 28.9 s; 210 to 216 MB |
| so, a pair of an honest peer and a culprit | 88 µs, 645 bytes | 37 µs, 94 bytes |

That last row includes what a culprit costs once, spread over only 200 peers. Its gain comes from these, which were not measured apart:

- A player had each culprit's name in the set of those listed, in each origin's log, in the logs on its disk, in its queue of proofs to collect, in the harness's audit and in its record.
  Now a `Register` holds the name once. Sets have a bit for it, the queue four bytes, and pages and proofs are shared. A real peer has a register of its own.
- The checker had two tables of all pairs. It now looks pairs up in the summaries, and judges culprits and peers side by side. A peer's summary keeps equal expulsions once.
- The checker's search for a deserted peer is skipped when somebody else had shut the culprit out before the earliest deadline, since no peer can then have been deserted.

Three more costs grew with the square of the peers, and were removed before any run showed them: the map's two passes through the plan, the question whether a peer ever loses all origins, and the checker's set of known addresses for each peer.
Attackers now run side by side from 2,500 peers on, and a player that has left is freed. Five busy cores could not show what the first gains.

## What was not done

**Checking records as they are made.** The checker's first step looks ahead: what a disk keeps depends on later wipes, and a block's excuse on how long its process lasts. Rewriting that could have made it looser unnoticed.
Packing leaves its rules alone, and a record is now a tenth of a peer. It still grows by about 170 bytes a block, which would be 26 GB for 1,000 peers with the whole 40 GB.

**The node itself** is now two thirds of a peer: an address book of 35 KB, and a dozen B-trees with an entry for each link, each about half empty. The time is flat too. No function has over 6%.

## Large runs

| peers | culprits | memory | processor time | verdict |
| --- | --- | --- | --- | --- |
| 2,068, old | 60 | 2.0 GB; 959 KB a peer | 284 s; 138 ms a peer | |
| 8,264 | 240 | 4.1 GB; 493 KB | 937 s; 113 ms | no violation; slowest expulsion 1.25 intervals |
| 30,964 | 900 | 15.4 GB; 499 KB | 4,790 s; 155 ms | no violation; slowest expulsion 1.71 intervals |
| 103,204, **projected** | 3,000 | 54 to 72 GB | 24,000 to 30,000 s | |
| 258,004, **projected** | 7,500 | 146 to 290 GB | 103,000 to 147,000 s | |

Each was run once, on the protocol of `1607d67b`. The checker was 2% of the largest. The projections add a pair's cost to it: 10 to 94 bytes and 37 to 63 µs, as the two large runs and the small one above give it.
On 32 cores at 70% that is about 20 minutes for 100,000, and 75 to 110 for all. That efficiency has not been measured.

To reach the aim, the node must lose a fifth of its memory or more, and a pair must cost under 30 µs. Every peer looks each culprit up in the register about ten times, which is 6% of the largest run. A shared page could carry its entries' numbers.

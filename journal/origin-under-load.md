# An origin under half of the launch's load

## The question

Can one origin, on eight cores, answer stamps within 100 ms at p99 while it carries half of `kestrel`'s control load?
**Yes: 8 to 52 ms, through a stampede, a mass conviction and a restart.** All 12,500 culprits reach every top relay 2.1 s after the key.
It took two rounds of work. The first is at the end of this page.

```sh
cargo build --release -p patchswarm-cli -p patchswarm-bench-origin
ulimit -n 20000
# The origin gets cores 0-7, and tags with the slower of our two x86 kernels. Two minutes.
PATCHSWARM_KERNEL=avx2 TMPDIR=/dev/shm taskset -c 8-31 target/release/load-origin --threads 8 --state .
```

One later run, on 5ea43b8, which makes pages three keys ahead, also met the target: stamps' p99 was 8 to 20 ms from the steady phase on, and culprits were listed in 1.9 s.

## The load

The origin is the shipped command. Every caller has its own key, ticket and socket, on loopback. `bench/origin/src/load.rs` has the figures.

| | how it follows | at the origin |
| --- | --- | --- |
| joins | arrivals start at twice their mean, 278 a second; each dials two origins; half of that | 278 handshakes a second |
| seals | a seeder with followers sends a batch every T/50; 256 links | 2,560 a second |
| pages | 125,000 players need 22 each an interval; the 488 below a link cover 89% of the 4,769 generations | 219,000 a second, 2.5 times that just after a key |
| convictions | 12,500 culprits, each named by 24 relays within a second of one key; every relay then asks for all the other proofs | 300,000 names, 37 MB of proofs |
| stampede | peers that lose their route all dial; enough to overfill the origin's 768 places | 1,000 dials at once |
| restart | a kill after the convictions; the relays and a second stampede come at once | |

The flow model, separately, puts the busiest of four origins at 400 Mbit/s of pages; this load is 600.

The patch is a sparse 40 GB file in `/dev/shm`. Hashing and tagging are real, but no disk is read. Proofs are written to a real disk.
Nobody asks for blocks or uses the relay. The links have no delay, except that a proof comes 50 to 150 ms after it is asked for. The relays are scripts, not nodes.
Every stamp is verified, and one page in 256.

## What was measured

A 32-core virtual machine (EPYC) with nothing else on it. Three runs of each origin, in turn, under the same generator. Each phase is 20 s.
*Listed* is from the key until every relay had a notice or a proof for every culprit.

| | before (76abcf0) | after (e3fc9f9) |
| --- | --- | --- |
| stamps' p99 in ms: cold start | 48, 48, 58 | 22, 18, 16 |
| steady | 25, 26, 26 | 8, 8, 9 |
| stampede | 93, **161**, **204** | 9, 9, 9 |
| conviction | **141**, **100**, 85 | 52, 52, 43 |
| restart | **1,711**, **122**, 35 | 11, 11, 12 |
| listed, s | **11.5, 13.2, 13.2** | 2.0, 2.1, 2.0 |
| pages' p99 in the stampede's phase, ms | 2,003, 1,988, 2,005 | 7, 7, 7 |
| pages' p99 after a cold start, s | 6.5, 6.6, 7.1 | **8.4, 8.2, 8.3** |
| joins' p99 in the stampede, s | 2.9, 3.3, 3.0 | 1.5, 1.5, 1.5 |
| failed dials at the restart | 1,227, 1,240, 1,331 | 3, 0, 4 |
| the median relay's first stamp after the restart, s | 7.1, 8.2, 6.2 | 1.9, 1.8, 1.8 |
| cores in use, steady | 4.5, 4.6, 4.7 | **5.7, 5.6, 5.3** |

Afterwards the slowest stamp of all took 89 ms, and no relay lost its link. The old origin's listing is slower here than in the first round, which had a change that was
later taken back, no round trip and no disk.

## Where a seal waited

Guessing from profiles had failed twice, so b8be602 notes the time of every seal at eight places (439015a takes that out again). These are the p99s in ms
of one run of the old origin, on a shared machine with a load average of 7 to 15.

| | socket and QUIC, inward | channel | loop | pacer | QUIC, outward | all |
| --- | --- | --- | --- | --- | --- | --- |
| cold start | 7 | 9 | **23** | 4 | 4 | 37 |
| steady | 5 | 6 | **16** | 2 | 2 | 26 |
| stampede | **84** | 7 | 20 | 3 | 4 | 88 |
| conviction | 22 | 12 | **31** | 4 | 7 | 59 |
| restart | **258** | 10 | 23 | 20 | 8 | 280 |

The figures in the list below are single runs on that machine, at load averages of 12 to 30, many with shortened phases.

1. **Everything happened just after a key.** That is when pages are asked for, a quarter of the patch was tagged, and culprits are named. Now the origin goes round the
   generations once an interval and tags those in demand a key ahead. A request is served in one piece, and pages are encoded by copying, not byte by byte.
   Steady pages went from 1,600 ms to 7 at p99, and stamps from 26 to 10. The wire format is the same.
2. **`nice` did nothing.** After a restart the six workers ran on 5.9 cores and hardly ever waited for one. The loop and the network were crowded onto the other two,
   and waited three quarters as long as they ran. With five workers they wait a third as long as they run, or less. The price is that the first tagging takes one or two seconds longer.
3. **Seals stood in the socket behind handshakes.** QUIC reads one batch of packets each time round the runtime's queue. Handshakes began 1 ms apart whether or not the threads kept up,
   so that queue grew, and the 8 MB buffer overflowed. Now callers go one at a time, each behind all else that is ready. A restart's p99 was 132 and 160 ms without this, and 37 and 17 with it.
   It did not help while there were six workers.
4. **Stamps shared a lane with 100 MB of notices,** and a restarted pacer began at 2 Mbit/s: the first stamps spent 450 to 650 ms in it. An origin's notices now go only when
   nothing else of that lane waits, and its first guess at its uplink follows the number of peers that it remembers.
5. **Most of a crowd was never answered.** The listener sent Retry packets without yielding. Once tokio's budget for the task ran out, the socket looked busy and QUIC dropped them,
   silently. It now yields, and a full origin lets callers' QUIC try again instead of refusing them. Failed dials in a stampede went from 288 to 1. Only the load test shows this.

## Why the listing was slow

| step | listed, s |
| --- | --- |
| 256 proofs asked for at a time, checked on the loop when workers lag, and two notices to a link in 50 ms | 9.4 |
| 4,096 at a time, all checked by workers, four notices, and a limit on names looked at in one round of asking (1354ecb) | 7.9 |
| a flood of proofs is written off the loop and handed out from memory (61ee253) | 4.6 |
| five workers, and 25 ms between rounds of asking instead of 5 | 2.3 to 2.9 |
| each notice is encoded once, not 256 times (5c118d3) | 1.9 |

The first second of that is the relays' naming, and four notices in 50 ms need 1.2 s, so little is left to gain.
Writing later has a price: an origin that is killed in a flood may have named culprits whose proofs it has lost. A power cut could always do that, and the relays still have them.

## Tried and dropped

| | stamps' p99, conviction and restart | listed | why not |
| --- | --- | --- | --- |
| as chosen | 20, 14 | 1.9 s | |
| eight workers under `SCHED_IDLE` | 18, 11 | 1.8 s | The loop hardly ever waits for a core. But it is Linux only, and on a shared host the workers would starve. |
| 64 links instead of 256, for a tier of seeders below | 18, 9 | 1.5 s | It halves the loop's work and quarters the pages. But most routes get a hop longer, and with a quarter of the places 1,067 dials failed at the restart, not 395. |

The second of these found a fault. A relay's names beyond 1,024 were dropped, and four culprits were never listed. An origin now remembers 8,192 for each link.
Five network threads instead of three only waited longer for cores.

We did not build one signature for many pages: it is a fifth of a page's bytes, and pages stopped being the problem. Nor do stamps have a thread of their own. The loop takes
5 to 15 ms, of which 4 are its batching, and rule 2 stays a matter of one state machine. An origin still hears a culprit up to 24 times, which is under a tenth of the loop at the peak.

## The generator

It misled us in both directions, and the load is now no lighter in any respect.

- With no delay and proofs kept in memory, it flattered a small window and a write on the loop. It now has a round trip on proofs and a real disk.
- A relay that is not linked sends no seals, so a slow restart made stamps look good. It now reports each relay's wait for its first stamp.
- Relays shared threads with the newcomers' handshakes, and each kept two sets of 12,500 keys. On busy cores that alone made the convictions' p99 593 ms, of which the origin's loop
  was 20. They now have their own threads, and keep culprits by number. Some of the first round's figures may have been the generator's.

## Wrong guesses

In the first round we took the stall in a mass conviction for signatures on the loop, and then for the generator's pacers. In the second we suspected the allocator's one heap, which
origins do not use. We expected the wider window to cure the listing, and it only showed the disk. We took the failed dials for refusals, until a count showed that there had been none.
**The first round's second-long stall in the convictions did not recur** with the old origin under the mended generator, which gave 59 to 141 ms. So we cannot say how much of it was
the generator's and how much that of 0cbc091, which let proofs into every turn of the loop.

## What is left

- **This shows the origin's part of promise 4a, not the whole.** The key comes up to 5 s after an injection and the listing takes 2.1 s, which leaves 2.9 s for the notices'
  400 KB to go down as many as five hops. Relays pass each on as it comes, but no run has had that many culprits and real relays.
- **After a start, pages are up to 10 s late,** since all 40 GB must be tagged at once. It takes over 20 s to get a key ahead again: the steady phase's pages took
  1.7 s and 1.1 s at p99 in two runs, and 8 ms in the third. Followers give up on a relay after 0.8 s; the generator's relays do not.
  Pages took up to 0.6 s during the convictions.
- After the restart, up to two of the 256 relays were still not in after 20 s, and the slowest of the others took 5 to 16 s. Probably passing newcomers held the last places.
- The origin uses about half a core more than before, or one while it catches up. We did not look for why.

## The first round

A 32-core virtual machine (EPYC, AVX2) with nothing else on it. Each phase is 20 s. The figures are the stamps' p99 in ms, and ∞ means that over 1% were
dropped. *Listed* is from the key until every relay had a notice or a proof for every culprit. Each row is one run.

| build | cold start | steady | stampede | conviction | restart | listed |
| --- | --- | --- | --- | --- | --- | --- |
| at first (6a18e38, `--unbatched`); the steady median was ∞ too | ∞ | ∞ | ∞ | ∞ | ∞ | never |
| 1 (033ad72); steady median 207 | ∞ | ∞ | ∞ | 1,411 | ∞ | not seen |
| 2 (c2ef793), and X25519 handshakes | 99 | 81 | 171 | 1,047 | 235 | 9.7 s |
| 3 (a194d6c) | 65 | 31 | 230 | 1,012 | 1,008 | 8.9 s |
| 4 (8cd4f43), while the host kept our cores waiting for 93 s in all | ∞ | ∞ | ∞ | 1,205 | 626 | never |
| 4, again | 93 | 52 | 123 | 463 | 101 | 8.3 s |
| **5 (0cbc091)**, profiled during the convictions | 77 | **60** | 663 | 1,192 | 439 | 6.4 s |
| **5, again** | 149 | **35** | 361 | 536 | 110 | 4.8 s |

In the last two runs the medians were 5 to 46 ms, no relay lost its link, and the origin used 5 cores and 0.3 GiB in steady running.
Pages took 2 s at p99, and 8 to 9 s after a start, when all 40 GB must be tagged at once.

1. Seeders batch their requests for pages; before, each follower's went up alone, some 80,000 messages a second. The network got threads of its own.
   Generations take turns at being tagged. The ledger no longer goes through every neighbour's claims for each proof, and asks for 256 at once, not 8,192.
   An origin serves 640 proofs a second: its limit had followed the blocks that it uploads, and with only seeders around it that gave 16 an interval.
2. Step 1 had sent all links' pages in the same instant, 18 MB at a time, and stamps queued behind them. Each link now has its own timer, pages travel on the
   evidence lane, and the workers yield to the loop.
3. Seals overtake other inputs, proofs are verified on the workers, and a quarter of the cores have no worker.
4. Handshakes are answered 1 ms apart, and a restarted origin's 100 MB of notices are spread out.
5. Names and proofs overtake requests for pages too. That shortened the listing, and made joins wait up to 8 s at p99 meanwhile. It was taken back in 3487652, and is no longer needed.

The generator changed twice. After row 2 it counted a culprit as listed if the relay had its proof, since the first few never came in a notice.
With step 4 its relays were told their 1 Gbit/s uplinks, lest their own pacers hold their seals back. One run of step 3 ended in its first phase, with its message lost;
probably a newcomer's socket had taken the origin's port, which is now chosen below that range.

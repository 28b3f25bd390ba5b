# Many machines

One machine cannot lose power, and cannot carry a thousand peers without timing itself. So the lab had to
[span machines](../lab/README.md#across-machines). Every report is in [the list of runs](earlier-measurements.md#launches-across-machines).

## How shares agree

**No conductor.** A central harness would have to outlive the faults that it tests, and a region that is cut off could not hear it.
Every machine draws the same plan from the seed instead. The price: nobody knows when the last player has saved, so somebody
must stop the shares, or they run to the deadline.

**Time.** The machines' wall clocks were only said to agree within tens of milliseconds, and we step them on purpose. The least
margin by which a block beat its key was 1 to 19 ms, so wall clocks would have invented violations of 2d. Asking machine 0 bounds the
error between any two machines at 6 to 16 ms, and at 37 ms when they were nearly saturated. Across regions the bound is 160 ms, since a round trip cannot show that the delay is the same
both ways. That is more than the margins, so across machines 2d is checked only on the best estimate of the time; it gets no
allowance, and was never found broken. 2g does get one, since a key crosses a rack faster than the error.

**Observe what can be observed.** We meant to declare power cuts and clock steps beforehand. But a cut that waits for the next save
has no time until it happens. A share dates both itself, to 50 ms. Only partitions and delays are declared.

**Records stay off the disk that loses power.** Otherwise the checker would have to guess which missing lines are innocent. To be sure
that the cuts were real, we wrote a small file without syncing it just before five of them. All five came back empty.

## NATs and delay across machines

At first a fleet's peers used their machines' own addresses, so a launch had either many machines or NATs, and never both. Now each machine builds the
kernel's network for its own peers, and the machines' core routers are joined by UDP datagrams between the machines' own addresses. We did not build on the
kernel's VXLAN, which needs root and a module that a test machine may lack, nor on TCP, which would turn a loss into a delay for every flow. Packets that
are waiting together share a datagram.

| trial on two 8-core machines | result |
| --- | --- |
| `kestrel-real` cut to 8 peers and 1.9 GB, with cone and symmetric NATs and 60 ms | Every promise held, and the score was 1.20. The lab's wires took about two cores for each Gbit/s. |
| `kestrel-20k`'s 162 peers a machine, before the transport had packets of its own, with arrivals over 120 s | Every promise held, with the machines 96% busy. |
| the same with `kestrel-20k`'s own arrivals, on two later builds | Every promise held. The scores were 1.284 and 1.266, and the worst second was 92% and 80% busy. |
| the same with links at a thirtieth and not a twentieth | The machines were as busy (88%), because most of a slow peer's cost does not follow its bytes. The score was 1.31, and one player had not saved when we stopped it at 350 s. |

So `kestrel-20k` keeps `kestrel-10k`'s rates.

## What broke

| step | what we saw | cause | cure |
| --- | --- | --- | --- |
| power cuts, 1 | 3b at 8 peers; one had lost 77 proofs | A peer declared an expulsion, and synced the proof a moment later. | It shuts the culprit out at once, but calls that a suspension until the proof is synced. Syncing on the loop would have held up stamps. |
| | 5e at 8 peers | They shared a stepped clock with an origin, and after a partition heard no other. It doubted itself within 0.1 s, and so refused nobody. | A peer that hears only doubting origins dials the rest. |
| | 4a and 4c, up to 20 intervals | Not diagnosed. Probably the flooder, which minted proofs against throwaway keys: summaries were 25 times their later size. | Proofs [carry a ticket](what-a-free-key-buys.md) now, and it did not come back. |
| 1,000 players, 1 | 29 of 190 slow players never saved, each making six links a second and hearing nothing | QUIC sends handshakes past the pacer, which then owes for them. At 0.5 Mbit/s the debt stopped Control, so no stamp came, so the peer dialled more. [Holding back when handshakes are slow](slow-uplinks.md) did not help: under a configured limit they never are. | A dial waits until Control could still follow it. All 950 saved. |
| three regions, 1 | Score 1.64 | We blamed the region that was cut off, wrongly: its cable players' median was 105 s, like everyone's. On three machines that had lost power it was 122 to 138 s. `resume.json` was not synced, so their players came back as newcomers and were served last. | It is synced. Score 1.37. |
| three regions, 2 | 36 peers aborted | To save CPU we had kept only AES-128. iroh seals Retry tokens with a 32-byte key under the first suite, and a Retry is sent only to a crowd of callers. | The default suites. |
| 10,000 players | All saved, but 291 peers broke 4a or 4c, the worst taking 3.7 intervals. Score 1.48. | Origins were seconds behind, and late uplinks offered more. | [Below](#why-the-first-10000-missed). |
| 2,375 players | 4c at one peer, 2.6 intervals | It had restarted, and lacked the fourth-newest of 300 culprits. Lists were read from their start, every neighbour's first page before any second, which took 13 s. And a peer that had joined late counted only its own notices when it judged who was behind. | The end of a list is read first, and all culprits are counted. |

No run lost a saved file, forwarded a bad block or expelled an honest peer.

## Why the first 10,000 missed

Its records had not been kept, so we had only the report: 291 late expulsions, and 109,394 honest links cut as `stalled`. The simulator has no
processors to run out of. With 2,375 players and all 300 injectors it expelled in 1.67 intervals and cut 0.6 honest links a peer in 90 s, so
the state machines alone did neither. We then counted each peer's messages, handshakes and waits for a core, on real machines.

| run | build | peers a machine | busy, mean and peak | origins behind, at most | expelled | honest `stalled`, a player |
| --- | --- | --- | --- | --- | --- | --- |
| 1,188 players, 100 s | old | 85 | 49%, 88% | 0.6 s | 1.27 | 0.83 |
| the same | with both cures | 85 | 49%, 88% | 1.7 s | 1.22 | 0.12 |
| 2,375 players, 72 s | old | 109 | 80%, 99% | **7 to 10 s** | **5.29** | **11** |
| the same, to the end (267 s) | with both cures, and others | 88 | 54%, 96% | 2.8 s | 1.70, and the 4c above | 0.42 |

So it took a slow test bed to set the failure off, and two faults of ours to make it that bad. The last two rows differ in load as well as in
build: **the new build has not been run at 109 peers a machine.**

**An origin's queue.** In the report, one origin acted 9.2 to 9.5 s after the first proof, time after time. A constant lag is a queue. In the
third row an origin's loop got 10 to 20% of a core and had 2 to 4 MB of inputs waiting, most of them names of culprits (every link names
each one), requests for pages and answers to surveys. Only seals overtook that queue. So the origin went on stamping promptly and stayed
everyone's best parent, while the suspects that were sent to it alone waited their turn. Two origins also doubted their own clocks, probably
because their neighbours' times were stale. Now suspects and notices overtake too, and the links take turns, so that a greeting waits for one input of each.
[Proofs are written off the loop](origin-under-load.md) as well.

**A late uplink offered more.** A block that was overdue stopped counting against the backlog, so that a neighbour that does not read
could not stop all offers. But when it is the uplink that is late, that adds two blocks every 1.2 s. With less than about 27 kB/s left for blocks,
the queue grew until all twenty neighbours waited on it for over 16 s. They cut the link, and their new handshakes kept it late. A slow uplink
has 62 kB/s, and a newcomer's first ten seconds bring it 75 handshakes of about 6 kB. A starved processor does the same to any uplink.
Now a late block stops counting only once a later one has left, and while nothing leaves, one more offer is tried each time that the wait doubles.
On one machine, with twelve of 76 peers at 0.3 Mbit/s, honest cuts in 80 s went from 176 to 1.

**Wrong guesses.** We had blamed the 1.5 s after which a promise is given up, and suspects sent to a dead origin. Giving up three times cut four links
in both runs of the old build, and the origin that was last was not the one that had crashed. We also took the slow players for the only victims; at 109 peers a machine most were cable.

**Left alone.** Players sit at 21 of their 24 links, so many dials end in `Full`. In the flow model a cap of 32 saves a third of the handshakes but under 1% of the
score, and introducing newcomers to each other saves half and nothing. All origins' surveys fall in the same second, just after a key.

## The second 10,000

With those cures and [fuller slow uplinks](the-last-tenth.md), on 128 machines again: everyone saved, the score went from 1.48 to 1.31, and honest links cut as stalled from 109,394 to 278.
The mass conviction took 1.88 intervals at worst, which leaves little slack on so busy a test bed.

**One player broke 4c.** It arrived at 46 s, when there were about 260 culprits. Notices named 222 of them within 2 s, newest first. Nineteen of the oldest it shut out only after
10 to 14 s, by their proofs. Its record shows no messages, so the cause is inferred: neighbours go back in their notices only twice as far as a peer is behind, and a peer read no list of
culprits while any proofs were coming, which they were for 17 s. Now it reads the list of any neighbour that has more proofs than it has peers shut out.
We first guessed that those names had waited behind the others' proofs. A test of that passed without our mend, so we dropped it.

Summaries are 350 KB for 81 peers and 299 injectors, and merging 128 of them takes 9 s.

# A path around a cut, which honest peers could have found, was found late or never

Found as K14. Severity S2. Partly mended.

**Family.** Late expulsions after an outage.

**Found by.** An independent review, in the stress launches.

**Promises.** 4a.

**How it showed.** In 19 stress launches, news of a culprit did not cross a cut in time, though some peer could have called across it.

**Cause.** A peer named only its present neighbours, and only when asked. The one that could cross was often behind a NAT, so nobody could call it, and it had an origin and links enough, so it asked nobody.

**Fix.** If either end is isolated, a peer also names those that it has met or has been given by an origin or its launcher, and an isolated peer goes round all its contacts. That mended seven of the launches. Besides (`mesh/stranded.rs`):

1. In a small swarm a peer names its isolated neighbours, unasked, to all that are not isolated. Each calls them once, keeps those links as guests', and calls again if they fall silent.
   To the isolated it names the neighbours that it knows to take calls.
2. An origin hands those names on to newcomers when the peer that gave them has gone. Each dial is charged to that peer, as gossip is.
3. An isolated peer that knows few others, and has an isolated neighbour, calls an origin every `T`, however many neighbours it has. It was every `2T`, which left no time for anything else.
4. An isolated peer without a route gives up to half of its uplink to dials, and makes up to 48 in an interval. It was twelve on any line.

| seeds | what was missing | verdict |
| --- | --- | --- |
| 5100382, 5101650, 5104286, 7301108, 7301410, 7400770 | names of former neighbours | hold |
| 5101625, 7403073, 7501670, 7503200 | 1 | hold |
| 7501896 | 1 | keeps promises 3 and 4; a wrong clock with no findable path still broke 5e |
| 5101775, 5102415, 7401663 | 1 and 2: the only public bridge had gone before the newcomers came | hold |
| 7402411 | 3 | holds |
| 7601172 | nothing | keeps promises 3 and 4; 5e as in 7501896 |
| 7302452 | the right address is one of about thirty, and the others do not answer | held under two versions of this, and was 0.2 s late under the third |
| 7300024 | the only holder was known by hearsay, and silent until a cut ended 20 s later | [no fix is possible](a-path-known-only-by-hearsay.md) |
| 842 | no path: there is no cut. Evidence against returning attackers fills the only origin's 1.5 Mbit/s, and newcomers' handshakes get no answer | fails, as one of `evidence_against_a_crowd_crosses_a_slow_line_in_time` |

When all were last run, with the fourth fix, 7302452 held too, and the other verdicts were as above. Just before that fix, 7400770 had been late again.

**Test.** The tests in `crates/protocol/tests/rules/stranded_peers.rs`, and `every_path_that_honest_peers_could_find_is_found_in_time` in `lab/sim/tests/late_expulsions.rs`.

**Cost.** Protocol: one new message, `Stranded`. In a small swarm there are more links, up to eight beyond the usual places, twice the dials to origins while none answers, and up to four times the dials to silent contacts while there is no route either. Any ticket can claim to be isolated,
and so learn the addresses of a peer's former neighbours, and have its own told to others.

**Independent check.** On real processes, 12,548 odd `Stranded` and `CollectProofs` messages crashed nobody, but one caller's `Stranded` made a player forget the address that an origin had given for its only seeder, so that it did not finish (4 runs of 4),
and drew about 40 times its bytes at a departed peer's address (5 of 7). [The first](a-neighbour-erased-the-only-address.md) and [the second](news-of-the-stranded-aimed-at-a-former-address.md) are mended.
Two tests had also become less strict. Seed 7302452, which was late, had been swapped for one that holds: it runs again, and so does 7402411. And the bound of six dials to an origin in eight intervals had moved from 24 neighbours to 70.
It holds for both again, since the third fix now needs an isolated neighbour. With one, the bound is nine. Without one the wait is `2T`, as it first was, even if all those neighbours lie about reaching an origin.
The change to the test of four dozen silent contacts was read, not run, and is as strict: at 1 Mbit/s the pace is the old one, and that case remains as the expected
failure.
A second tester found the bound of six as strict as it first was, while the test of the third fix has gained an upper bound but now covers only a peer with an isolated neighbour. Among 26 real players, one was linked to its origin again within 0.8 s of a cut's end (8 of 8, `T` = 2 s).

**Noticing sooner.** A key is due each `T`, so that could gain a quarter of an interval at most, and the expected failure's peer has known for four intervals. Its 48 dials are 432 KB where the line carries 250 KB in `2T`.
Taking an origin for lost after nine eighths of an interval changed nothing in the first 10 s of seed 7302452, under twelve streams, none of which was late. We dropped it.

A peer now [gives up an origin that leaves its seals unanswered](../proofs-on-a-busy-line.md#a-gate-on-real-lines), which did help another launch.

**Still open.** A player that is cut off from the swarm can be late to expel a polluter, if it knows so many dead addresses that it cannot dial the one live address in time. Each dial takes 9 KB, which limits a slow line, and a peer may take 1.25 key intervals to notice that it is cut off.
The expected failure is `so_does_one_whose_line_cannot_carry_the_dials`.

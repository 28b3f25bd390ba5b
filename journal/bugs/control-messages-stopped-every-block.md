# While control messages filled a line, no block left it

Found as new. Severity S2. Partly mended.

**Family.** Slow downloads.

**Found by.** A developer, in fresh stress launches with every attack.

**Promises.** 5a.

**How it showed.** In seed 32011316, with `--wrong-origins`, none of 11 players saved in 345 s. Nor did any without its clock faults. Without its 22 attackers who return under new keys, all saved in 92 s.

**Cause.** The only origin has 0.82 Mbit/s, and hears of five new culprits a second. From 40 to 90 s it took 123 calls and queued 3.6 MB of logs, pages, stamps, proofs and the like, in 16,548 messages. Not one block left it.
The scheduler owes evidence a byte for each byte of control, and blocks a third of a byte for each byte of evidence. But it paid blocks only when control had nothing to send and the line had room, which was never.

**Fix.** When evidence gets a turn ahead of control, it first pays what it owes to blocks. The origin then sends about seven blocks in ten seconds, and all 11 players save, after 335 s.
In the expected failure's launch, left to run, all had saved after 159 s. Before, none had after 400 s.

**Test.** `blocks_keep_their_part_of_evidence_while_control_fills_the_line` in `crates/pacing/src/scheduler/tests.rs`.

**Cost.** Where all three lanes are full, control and evidence each have three sevenths of the line, not half. In that seed one expulsion now takes 2.01 intervals, which breaks 4a.
The smaller launch broke 4a before as well, but its slowest expulsion went from 3.8 intervals to 8.1. We put finishing first.
The real transport has the same scheduler, and we did not measure it on a full line.

**Tried since.** In the expected failure's launch, a slow origin told its log at most four times in an interval, with several culprits in each entry. And blocks were owed a third of what control sends, which gives them a quarter of a full line.
With either, with both, or with smaller shares for audits and proofs as well, nobody saved in the 50 s, in six runs. The slowest expulsion took from 3.5 to 12.9 intervals, and 5.9 with neither. We kept neither.

**Independent check.** On real processes, an origin with 1 Mbit/s, 3,000 proofs and four callers a second kept to its limit and went on sending blocks, about 0.5 MiB in 80 s (2 runs). It did the same without the fix, so that load shows neither harm nor gain, and the simulated seed was not run again.

**Since then.** [Control messages owe blocks an eighth of the line, and few unrequested blocks are judged](../proofs-on-a-busy-line.md). Seed 90007491 now finishes. The expected failure's players still do not, in its 50 s.

**Still open.** If most peers are attackers who return as soon as they are expelled, a lone origin with under 1 Mbit/s has only about a tenth of its line left for blocks. Downloads then take several times as long. Neither longer entries in its log of culprits nor a larger share for blocks mended that.
Expected failure: `somebody_finishes_though_most_peers_are_attackers_who_return` in `lab/sim/tests/late_expulsions.rs`.

# Some faults of real runs were seen once, and not traced

Found as B89, B97, B98, B104, B110. Severity S2. Open.

**Family.** Late expulsions under load.

**Found by.** Independent checks of histories, and large runs of real processes.

**Promises.** 3b, 4a.

**How it showed.** Each once.

| where | what |
| --- | --- |
| [a stampede of 10,000](../fifty-thousand.md) | One player took 2.13 key intervals to fetch a proof. |
| [history 88639](../checking-scans-and-shares.md) | Two seeders expelled after 2.27 and 3.17 intervals. The machine had probably stalled. |
| [history 88003](../checking-the-yes.md) | With no origin in reach, a player took 6.35 intervals to expel. Most of ten histories that shared one machine were late too. |
| a set case | An origin whose reads hung made an expulsion late. The rules for that pass in `crates/protocol/tests/rules/hung_reads.rs`, but the case has not run again. |
| [a test of a rotten proof](a-rotten-proof-was-not-fetched-again.md) | It hung once, and not in 1,770 further runs. |

**Cause.** Unknown.

**Fix.** None yet.

**Test.** The expected failure below, in `lab/sim/tests/processor.rs`, shows the first row's likely cause: a player in a stampede that has no processor time. No test shows the others, since none has been made to happen again.

**Cost.** None.

**Still open.** In a few runs of real processes, mostly on crowded machines, an expulsion or a proof came up to four key intervals late, and one test hung. None of those has been repeated or traced.
The expected failure is `a_player_on_a_full_machine_fetches_each_proof_in_time`.

# Some stress launches expelled late, for causes that had not been traced

Found as new. Severity S2. Mended.

**Found by.** Developers, in sweeps of fresh stress launches.

**How it showed.** `patchswarm-lab sim --random 1 --seed N` broke 4a, 4c or 5e for the seeds below. None broke promises 1 to 3.

**Cause.** One was a bug of its own. Five belong to pages that are still open, and stay so. Two were never explained.

| seed | promise | what happened | page |
| --- | --- | --- | --- |
| 92000117 | 4a | The only honest holder's answer was ignored | [mended](a-holders-late-answer-was-ignored.md) |
| 92000028 | 4c | The last holders of a proof left 0.85 intervals after the word. The one player beside them had asked neighbours by lot, of whom three in fifteen had it | [open](a-partition-let-a-culprit-back-in.md) |
| 92000599 | 4a | 21 of 36 peers attack, and return under 1,722 keys. With `T` of 0.58 s, a proof took 0.2 s to reach an origin of 2.4 Mbit/s, and its word 0.24 s to come back. One player was 0.08 s late, once | [open](evidence-waits-on-slow-lines.md) |
| 33003554 | 4a | 64 injectors, `T` of 0.55 s and no origin in reach. The proof was made in 0.23 s, and took 0.9 s over four slow hops. Four players were up to 0.03 s late | [open](evidence-waits-on-slow-lines.md) |
| 92000464 | 5e | An origin's clock was stepped by 3.7 s, to within the skew of all three seeders, and it doubted itself | [no fix is possible](a-wrong-clock-fits-a-doubted-origin.md) |
| 92000433 | 5e | The checker says that no path could be found | [no fix is possible](wrong-clock-with-no-origin.md) |
| 33000108, 33000608 | 4a or 4c | They held when they were to be traced, since other changes had reshuffled them | not known |

**Fix.** See those pages.

**Test.** Theirs. This page had an expected failure that ran six of the seeds, and passed while any was late. In `lab/sim/tests/late_expulsions.rs`, `stress_launches_that_were_once_late_expel_in_time` now runs the four that hold, of
which three hold only because they were reshuffled. 33003554 and 92000599 are late for [a cause that is open](evidence-waits-on-slow-lines.md).

**Cost.** None.

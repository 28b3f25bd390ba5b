# `--force` passes a mistake that was never shown

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `release` refused a changed `--keep`, which was meant. With `--force` it also passed a build that had lost its data, and `update` deleted the paks.

**Cause.** It refused in four stages, and `--force` passed them all.

**Fix.** It gathers the mistakes, and refuses once: after hashing, or after the deltas if only those can tell whether files are lost.

**Test.** `a_refusal_shows_all_that_force_would_pass`.

**Cost.** A forgotten `--product` shows only once the builds are hashed.

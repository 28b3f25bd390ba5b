# `withdraw --release NAME` withdraws the fix of that name once the bad release is gone

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A release was made again under its name, and the bad one was deleted from the site. The name then withdrew the good one, with exit 0.

**Cause.** A listed release whose manifest was absent or damaged counted as having another name.

**Fix.** Its name is read in its own `--out`. If that is the same, or cannot be found, `withdraw` asks for an id.

**Test.** `a_name_does_not_withdraw_the_namesake_of_a_release_that_is_gone`.

**Cost.** On a pruned site, a machine with only the key must give an id.

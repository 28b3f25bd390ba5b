# An update's last look did not ask the mirrors that it had just heard of

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** With the origin down, an update asked the mirror that it knew, read there that another had replaced it, and installed a release
whose withdrawal lay on that other.

**Cause.** It made one round of requests.

**Fix.** It asks every mirror that an answer names.

**Test.** `a_last_look_follows_the_mirrors_that_it_hears_of` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** Up to 3 s more for each list of mirrors that it has missed.

**Independent check.** An independent tester reran the first case: the update asked the second mirror, then the third, and exited with 11.

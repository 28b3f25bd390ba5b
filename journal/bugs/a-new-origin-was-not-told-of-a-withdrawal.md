# An origin with an empty state folder served a withdrawn patch, beside seeders that knew

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The origin's machine died, and the patch was withdrawn through a seeder. The origin was started again on an empty state folder, and
nine newcomers of nine saved the patch.

**Cause.** A source with a withdrawal only waited to be called, and a new origin knows nobody to call.

**Fix.** Such a source dials every origin once a second, for as long as it runs. [With no such source](nobody-is-left-to-tell-an-origin.md), nobody
can.

**Test.** `a_seeder_tells_each_origin_that_comes_back_with_an_empty_state_folder` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** After a withdrawal, each origin has one handshake a second from each source that is left running, which is [too many for thousands](seeders-keep-calling-after-a-withdrawal.md). The word takes up to 2 s to reach a new
origin, which serves until then: in a tester's runs with a key interval of 0.5 s, a newcomer saved 4 MiB in that time in 4 of 16, and with the default
in none of 13.

**Independent check.** An independent tester restarted an origin on an empty state folder beside a seeder that knew, and with the default key interval
no player saved in 23 runs. But it can take 2 s to hear, in which newcomers saved in 4 runs of 16 with a key interval of 500 ms, and a seeder that had
missed the origin's move never told it (3 of 3).

# A seeder that had missed a move could not tell the origin of a withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** `withdraw --peer` told such a seeder. The origin came back at its new address with an empty state folder, and a player saved.

**Cause.** Only the withdrawal was sent, and a withdrawn peer took no list of servers, so the seeder dialled the old address for ever.

**Fix.** The last list follows the withdrawal on every link, and is taken.

**Test.** `a_seeder_that_missed_a_move_tells_the_origin_at_its_new_address` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** One more message on each link after a withdrawal.

**Independent check.** An independent tester reran the first case: the seeder told the origin at its new address, and a player exited with 11.

# A paused update said `withdrawn`, and did not end

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The update stayed, silent, and a `stop` then gave 9 and the advice to resume.

**Cause.** Its peer ended, but the update itself slept until the pause was over.

**Fix.** A withdrawal ends the pause with 11, unless the game has begun to change. Then finishing is still the only way to a playable game, and the pause goes on.

**Test.** `a_withdrawal_ends_a_paused_update` in `crates/cli/tests/commands/update_endings.rs`.

**Cost.** None.

**Independent check.** An independent tester ran the first case again, once: the paused update ended with 11 by itself.

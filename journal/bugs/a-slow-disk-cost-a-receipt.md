# A player with a slow disk exited without confirming a withdrawal that it had kept

Found as new. Severity S3. Mended.

**Found by.** A developer, when a new test failed on a busy machine.

**How it showed.** `withdraw --peer` named a player, which stopped as it should. The command said that no peer had confirmed, and exited with 7.

**Cause.** A link is closed 2 s after the withdrawal, even if its receipt was still waiting for our own sync. A source is called again, but a player
has gone by then.

**Fix.** Such a link stays open until the sync has ended.

**Test.** `a_player_with_a_slow_disk_confirms_it_before_it_exits` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** None.

# A game that had been restored from a backup lost a pak while it was called ready

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update was killed after it had taken the first of two paks. The player copied a backup over the game, record and all. The next update took
the second pak, and `installed` said ready throughout, even after a stop.

**Cause.** A journal was carried out whatever the record said.

**Fix.** No update leaves a journal beside a record that says ready, so such a journal is dropped, and the update starts from what it finds.

**Test.** `a_backup_that_is_put_over_a_half_rewritten_game_stays_whole_while_it_is_called_ready` in `crates/update/src/install/tests/untouched.rs`. It was run
without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester reran the first case, and copied a backup over 74 games after an interrupted update, 26 of them marked as
not ready. No game lost a file while it was called ready, and each ended with all the new version's files.

# A withdrawn release was installed again over the version that the player had put back

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update was killed while it lingered. The release was withdrawn, and the player copied the old files back. The next update replaced them from its leftover download, and never called the origin.

**Cause.** A repair of the release on record asked nobody about a withdrawal, unless it had to download.

**Fix.** It asks whenever it is about to replace, add or remove anything. A check that changes nothing, or only a mode, still waits for nobody, and nor does a game that is half updated.

**Test.** `a_repair_that_changes_the_game_asks_about_a_withdrawal_and_a_check_does_not` in `crates/update/src/install/tests/known_wrong.rs`. It was run without the fix, and failed.

**Cost.** With no network, such a repair waits some seconds for the origins and mirrors.

**Independent check.** None yet.
An independent tester reran the first case and a delta that only copies, and both ended with 11; with no origin a repair waited 6.6 s and a check not
at all. If the withdrawn version has a file that the restored one lacks, the game is now called not ready.
What broke there has since been mended.

**The rest.** After a player had copied another version over the game, `installed` still called the one on record ready. It now compares the files with the record, and says `changed`.
The test is `a_version_that_is_put_back_by_hand_does_not_pass_for_the_one_on_record`. See [one state for an install](../one-state-for-an-install.md).

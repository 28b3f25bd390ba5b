# A launcher was told that a good version was withdrawn, and that a deleted game was playable

Found as new. Severity S1. Mended.

**Found by.** [The independent check of a studio](../checking-a-studio.md), before any release had the one call.

**How it showed.** After a rollback in mid-download, the state called the installed version withdrawn for good. After another process had updated or deleted the game, the state kept the old version and `playable`.

**Cause.** A game kept a withdrawal's reason without its release. While it had nothing to share, it did not look at the disk again.

**Fix.** It keeps the release with the reason, and reads the record at each check and within 2 s at rest.

**Test.** `a_rollback_during_an_update_leaves_the_installed_version_in_good_standing` and `a_resting_launcher_notices_what_others_do_to_the_game`, in `crates/cli/tests/commands/one_call/updating.rs`. `history --studio` judges the state of each launcher.

**Cost.** An open game looks at the time of its notes every 2 s.

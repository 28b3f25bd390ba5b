# An update that was stopped while it asked about a withdrawal began to rewrite the game

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, an update in place had its whole download and no origin in reach. It was stopped during its three seconds of
asking. It then took the pak from its place, began to rewrite it, and exited with 9, so the game could not be played until the next run.

**Cause.** [The asking](an-update-with-nothing-to-fetch-asked-nobody.md) put a wait between the last look at the controls and the rewrite.

**Fix.** The update looks at them again just before the rewrite, as it does before a commit.

**Test.** `a_stop_while_the_origins_are_being_asked_leaves_the_game_playable` in `crates/update/src/install/tests/refusals.rs`.

**Cost.** None. That the stop waited for the asking to end [is mended too](the-asking-ignored-a-stop-and-its-address.md).

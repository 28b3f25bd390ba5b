# A new file that was taken away during the last check was installed as zeros

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** A staged file was moved away after the last check had hashed it, as a virus scanner does. `update` made an empty file of that length, put it in place of the game's
program, and called the game ready.

**Cause.** The commit looked again at the files that stay, but of the new ones only at their lengths, and it made any that was missing.

**Fix.** Each new file is compared with what the check found, before the first change to the game and again once it is in place. Its modification time is put back by 4 s before the check, so
that any write shows; where that fails, it is hashed again. A file that differs is made anew.

**Test.** `a_staged_file_that_is_taken_away_or_written_to_is_never_called_ready` in `crates/update/src/install/tests/meddling.rs`. It was run without the fix, and failed.

**Cost.** Three more looks at each new file.

**Independent check.** An independent tester reran the first case (5 of 5 right), and deleted, cut, replaced or wrote to staged files at 31 random
points: no wrong game was called ready. But a change that kept the file's length and modification time was installed and called ready (6 of 8).
What that tester found was mended afterwards.

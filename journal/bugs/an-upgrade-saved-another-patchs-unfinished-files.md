# After an upgrade, `get` saved a folder with another patch's unfinished files in it

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A program of version 1 had half downloaded one folder. The new one got the next patch to the same output and said `saved`. The output also held a file of the first, made of coded blocks and zeros.

**Cause.** Version 1 noted a download and a repair alike, and the new program took both for a repair, in which files that the patch does not list are the player's and stay.

**Fix.** If that note is another patch's, what the new patch does not list is set aside, as in any partial whose past is unknown.

**Test.** `so_is_what_a_program_of_version_one_had_downloaded_of_another_patch` in `crates/runtime/src/patch/tests/repairs.rs`. It was run without the fix, and failed.

**Cost.** If version 1 was in fact repairing, and the next run gets another patch, the player's own files go to `OUTPUT.set-aside` too. Nothing is deleted, and the player is told.

**Independent check.** An independent tester also tried `--repair`, a kill, a resumed first patch and a lost state folder, and each output was exactly
the new patch. A save in a folder that version 1 was repairing went to `OUTPUT.set-aside`, as the cost says.

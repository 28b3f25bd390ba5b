# `withdraw` did not call an origin that had not moved yet

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `amend --move-origin`, with the old machine still running or a typo in the address, `withdraw` exited with 7, and the origin went on serving.

**Cause.** It called only the addresses in the latest list.

**Fix.** `amend` notes each address beside the key, in `PATCH.servers-so-far`. Both commands call an origin that is silent at the address that it had before, and at
the one in the manifest. If only that is told, `withdraw` [still exits with 7](an-old-machine-answered-for-a-moved-origin.md), and says so.

**Test.** `an_origin_that_has_not_moved_yet_is_told_where_it_still_is` in `crates/cli/tests/commands/amendments.rs`. It was run without the fix, and failed.

**Cost.** Each round of calls takes 7 s more while an origin that has moved is down, and 14 s more if it has moved twice.

**Independent check.** The first script passes, but after a mistyped and corrected second move `withdraw` misses the origin and exits with 7 (2 of 2).
An `amend` beside a dead origin that has moved twice now outlasts the 30 s wait for a turn, and a second one that was waiting overwrote the file of a
withdrawal (2 of 2).
[The second has since been mended](a-slow-amendment-overwrote-a-withdrawal.md).
[So has the first](a-corrected-typo-hid-where-an-origin-still-was.md).

# A damaged withdrawal beside the manifest passes for another patch's

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With nobody up, `withdraw` exits with 7 and says to start an origin with the file beside its manifest. With one bit of that file flipped,
the origin served the release, and logged nothing.

**Cause.** The file does not name its patch, so a signature that fails may as well be a leftover from the patch that lay there before.

**Fix.** `withdraw` ends the reason with the first 16 digits of the patch's id, which needs no new format. A withdrawal whose signature fails, and that has at least 12 of them right, is damaged, and is treated
like [one that was cut short](a-withdrawal-that-was-cut-short-passed-for-none.md). Damage to more of them leaves a file that is, for all that anyone can tell, another patch's. Two other ways were built, and undone. With a checksum, an independent tester showed that launchers already in the
field take every such file on a mirror for none. A server that refuses any such file is stopped by another patch's statement, which `only_the_publishers_key_withdraws` forbids.

**Test.** `an_origin_does_not_serve_beside_a_withdrawal_with_a_flipped_bit` in `crates/cli/tests/commands/uploads.rs` flips a bit in each byte in turn. It was run without the fix, and failed.

**Cost.** Older launchers show the digits after the reason. A reason of over 475 bytes leaves no room for them, and an older `withdraw` did not write them.

**Independent check.** An independent tester cut a withdrawal's file short, with the origin down. A player that read the manifest by its path exited with 3, but one
that read it by its URL saved the patch with no warning (3 of 3), where it had exited with 3 before the checksum was undone.
An independent tester flipped each of a withdrawal's 1,064 bits in turn, and `update` exited with 3 every time; the older program still reads the new
file. A running origin beside whose manifest such a file was put went on serving, and logged nothing (4 of 4); once that was mended it stopped serving
(2 of 2), but one whose manifest is a URL only warned.

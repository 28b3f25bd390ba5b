# A full or read-only folder kept `withdraw` from telling anybody

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The manifest's folder was full, or read-only. `withdraw` ended with 8 or 1, though the origin was up. Also, an `amend --remove-mirror` that
said to run it again then ended with 2, since the mirror was gone.

**Cause.** The statement's file was written first, and its failure ended the command. Only additions could be repeated.

**Fix.** The peers are told all the same. If one confirms, the command succeeds, and says that there is no file to upload. A mirror may be removed again if the
manifest lists it, or a peer still does.

**Test.** `a_file_that_cannot_be_written_stops_no_withdrawal` in `crates/cli/tests/commands/withdrawals_missed.rs`, and
`a_removal_that_nobody_heard_of_can_be_run_again` in `amendments.rs` beside it. They were run without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester withdrew from a full folder, from a read-only one, and with a full standard output, and players exited
with 11. A damaged statement in a read-only folder stopped `withdraw` until that was mended too (then 2 of 2 passed), and removing a mirror that an
amendment had added could not be repeated while the origin stayed down (3 of 3).
What that tester found was mended afterwards.

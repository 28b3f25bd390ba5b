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

# A mistyped move that was corrected hid where the origin still was

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** An origin that had moved once was moved to a mistyped address, and then to the right one. Before the machine had moved, `withdraw` exited with 7, and the origin served on.

**Cause.** Of the [noted addresses](withdraw-missed-an-origin-that-had-not-moved-yet.md) only the last is called, and that was the typo.

**Fix.** If `amend` finds an origin at a former address, it notes that address as later than the one at which the origin was silent.

**Test.** `an_origin_is_told_where_it_still_is_after_a_mistyped_move_was_corrected` in `crates/cli/tests/commands/former_servers.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester corrected a typo with `--origins-down`, and the amendment and a later withdrawal both reached the origin
where it still was.

# A withdrawal left a rotten output under the name of a download

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** `get` found rot in a saved folder, renamed it to `OUTPUT.partial`, and then heard of the withdrawal. The folder, with the player's save, stayed under
that name.

**Cause.** Nothing undid the rename.

**Fix.** If no repair has written to it, it gets its name back, from whichever run hears of the withdrawal. `OUTPUT.repairing` has a note that says so, which is emptied and synced before the first write, and by any run
for another patch or with `--repair`. Otherwise it stays, since promise 1b allows no half repaired output.

**Test.** `an_output_that_has_rotted_keeps_its_name_if_the_patch_turns_out_to_be_withdrawn` in `crates/cli/tests/commands/withdrawals.rs`.
Beside it, `an_output_that_has_rotted_gets_its_name_back_if_a_later_run_hears_of_the_withdrawal` was run without the note, and failed; `one_that_is_half_repaired_does_not` is its converse.

**Cost.** One more sync before a repair. `OUTPUT.repairing` is no longer always empty.

**Independent check.** An independent tester got the output back under its name, byte for byte, as a file and as a folder. If the run that found the rot was stopped
and only the next one heard of the withdrawal, it stayed at `OUTPUT.partial` (4 of 4).
That was mended after the check.
An independent tester killed or failed repairs at random points in 105 trials, and then withdrew the patch. Each of the 61 that could fetch nothing
left the output under its name, byte for byte, and no half repaired output got its name.
An independent tester stopped or killed 24 repairs of a file or a folder, and then withdrew the patch: whatever got its name back was byte for byte
what it had been, and no half repaired output did. If the player had since changed a file's length in the partial, or deleted one, the name was not
given back, and nothing was lost.
An independent tester ran 110 more interrupted repairs of rot, each followed by a withdrawal. Every output to which no peer could have written got its
name back.

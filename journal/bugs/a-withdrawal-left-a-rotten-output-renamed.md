# A withdrawal left a rotten output under the name of a download

Found as new. Severity S3. Partly mended.

**Found by.** An independent tester of the clients.

**How it showed.** `get` found rot in a saved folder, renamed it to `OUTPUT.partial`, and then heard of the withdrawal. The folder, with the player's save, stayed under
that name.

**Cause.** Nothing undid the rename.

**Fix.** If that run has written nothing to it, it gets its name back. Otherwise it stays, since promise 1b allows no half repaired output.

**Test.** `an_output_that_has_rotted_keeps_its_name_if_the_patch_turns_out_to_be_withdrawn` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** None.

**Independent check.** An independent tester got the output back under its name, byte for byte, as a file and as a folder. If the run that found the rot was stopped
and only the next one heard of the withdrawal, it stayed at `OUTPUT.partial` (4 of 4).

**Still open.** If `get` finds rot in its output and is stopped, and only a later run hears of a withdrawal, the output stays at `OUTPUT.partial`, with all that is in it, until
the player renames it. Left to try: note in the state folder that the partial was the output, delete that note before the first write, and let any run that finds it give the
name back. The expected failure is `an_output_that_has_rotted_gets_its_name_back_if_a_later_run_hears_of_the_withdrawal`.

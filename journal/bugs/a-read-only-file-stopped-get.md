# One read-only file made `get` fail, and after rot the game's folder stayed away

Found as W11. Severity S2. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine a whole output gave code 1. On either system, a repair renamed the folder to `OUTPUT.partial` and then failed at every start.

**Cause.** Flushing opened each file for writing, and nothing looked whether a repair could be written before the rename.

**Fix.** The mark is lifted for a flush. Before the rename, each file of a damaged generation is opened for writing, and otherwise the output stays where it is.

**Test.** `an_output_that_cannot_be_repaired_stays_where_it_is` in `crates/runtime/src/patch/tests/repairs.rs`, and
`a_read_only_file_in_a_whole_output_stops_nothing_and_keeps_its_mark` in `crates/cli/tests/commands/windows.rs`.

**Cost.** If a read-only file shares a generation with the rot, the player must make it writable. We do not overrule the mark.

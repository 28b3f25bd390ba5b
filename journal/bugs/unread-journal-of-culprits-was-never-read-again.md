# A journal of culprits that one start could not read was never read again

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading. After one start that met read errors, a peer had lost the origins' logs until a neighbour brought them again.

**Cause.** The file was kept as `culprits.PATCH.unread-…`, but only the journal of proofs looked for such files.

**Fix.** Opening any journal tries them. They are numbered in turn and read in that order, since a part of a log counts only after the parts before it.

**Test.** `a_journal_of_culprits_that_one_run_cannot_read_is_there_for_the_next` in `crates/cli/tests/commands/get_faults.rs`, and
`files_that_once_could_not_be_read_come_back_in_their_order` in `crates/runtime/src/state/journal.rs`.

**Cost.** None.

**Independent check.** A second developer read the fix. With the kept files ignored the first test failed, and with their order reversed the second.
By reading, an entry that comes twice does not undo a later reprieve.

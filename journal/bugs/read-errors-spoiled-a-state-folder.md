# Failed reads cut off a journal of proofs, or let a rotten key replace its spare

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With every read of `proofs.PATCH` failing for one run, that run emptied it, though after a power cut it is the only copy of a flood's proofs.
With `identity.key` rotten and one failed read of the spare, the rotten key was written over the spare.

**Cause.** The mend of F14 took an unreadable journal for a damaged one, and read the spare only once.

**Fix.** A journal that cannot be read is kept as `NAME.unread-…`, and each later start recovers the proofs in it. The spare is tried three times.

**Test.** `a_journal_of_proofs_that_one_run_cannot_read_is_there_for_the_next` and `one_failed_read_of_the_spare_key_does_not_let_a_rotten_one_replace_it` in
`crates/cli/tests/commands/get_faults.rs`.

**Cost.** Such a journal stays until the user deletes it.

**Independent check.** The fix was only read. A journal of culprits that cannot be read is kept too, but only journals of proofs are read again.

# `repair` succeeds though it could not write the ledger

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** With a damaged `ledger` and a full disk, `repair` exited with 0 and the file stayed damaged.

**Cause.** After a failed swap, the routine took a read of any copy for proof that the swap had landed.

**Fix.** A read only shows that the change need not be made again. The change counts once a swap that carries it has succeeded.

**Test.** `a_repair_that_cannot_write_the_ledger_fails` and `a_change_that_can_be_read_but_was_never_synced_is_an_error`.

**Cost.** One more write after a lost reply.

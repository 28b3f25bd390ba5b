# A rollback succeeded though every sync of the store had failed

Found as new. Severity S1. Mended.

**Found by.** The review of the design, and the independent test of the known bugs.

**How it showed.** With each sync of the store's folder failing, `rollback` exited with 0. A power cut could have undone it.

**Cause.** After an error the command read the ledger again, and took finding its change for proof that the swap was done.

**Fix.** A swap that is visible but [not synced](../a-swap-with-no-lock.md#visible-is-not-durable) is an error of its own. A change that is found after any doubtful swap counts only once a further swap has succeeded.

**Test.** `a_rollback_fails_while_the_stores_folder_cannot_be_synced`, in `crates/cli/tests/commands/store_faults.rs`.

**Cost.** One more write after a lost reply.

# A peer said `suspended`, lost power, and then served that culprit

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check cut a seeder's power half a second after the event.

**Cause.** The list of culprits was synced up to a second later.

**Fix.** The culprit is shut out at once, the sync starts at once, and the event waits for it.

**Test.** `a_report_waits_for_its_memos_sync_however_often_that_fails` in `crates/runtime/src/driver/memos.rs`.

**Cost.** The event comes one sync later, and there are more syncs while a log grows.

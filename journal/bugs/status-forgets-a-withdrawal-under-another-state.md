# With `--state`, `status` and `verify` miss a withdrawal that `update` has met

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**How it showed.** `update --state DIR` exited with 11 on an origin's word. `status` and `verify` then said `withdrawn: null`.

**Cause.** They read only the default state folder.

**Fix.** Both take `--state`, and so its variable too.

**Test.** `status_and_verify_know_of_a_withdrawal_in_the_updates_state_folder`.

**Cost.** None.

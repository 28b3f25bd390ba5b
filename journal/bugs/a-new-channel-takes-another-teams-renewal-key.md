# A new channel took another team's renewal key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** The beta had its own `--renewal-key`. A new channel got that one, so the daily job could not renew it.

**Cause.** It took the key of the channel that was promoted last.

**Fix.** If the other channels differ, it takes the one of their keys that lies in a `renewal.key` in or beside the publisher's folder. If that singles out none, `promote` exits with 2 and names `--renewal-key`.

**Test.** `a_new_channel_takes_no_renewal_key_that_was_chosen_for_another`.

**Cost.** None.

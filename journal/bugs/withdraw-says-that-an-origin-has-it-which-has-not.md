# `withdraw` says that an origin has it which has not

Found as new. Severity S1. Mended.

**Found by.** The independent test of the known and suspected bugs.

**How it showed.** With the store down, `withdraw` said that one origin had taken the withdrawal. An origin that had rebooted in the outage had dropped it, and one with a full disk had not saved it. With the store back, the release installed.

**Cause.** The keeper answered "not in my source" also for a ledger that it did not hold or had not saved, and the command counted that answer. An unsure origin passed over the whole ledger, withdrawals and all.

**Fix.** The three are different answers. An unsure origin keeps the withdrawals in a ledger that the owner hands it. Its answer says whether those are on its disk, and the command counts only that.

**Test.** `an_origin_that_has_rebooted_in_the_outage_keeps_the_withdrawal`, `an_unsure_origin_keeps_the_owners_withdrawals_and_says_so_only_once_they_are_saved` and `a_receipt_needs_the_disk_and_a_source`.

**Cost.** The studio's calls have a new version, so commands and origins must be upgraded together.

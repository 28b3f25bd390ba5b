# A trial import hides later withdrawals

Found as new. Severity S1. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** A studio tried `repair` on a copy, and then withdrew a release with the old program. After the real import, `rollback` made that release live.

**Cause.** An import skipped each release that the ledger had already.

**Fix.** It reads every release on the site, in a bucket too, and a read that fails stops it.

**Test.** `a_trial_import_hides_no_later_withdrawal_and_keeps_no_replaced_renewal_key`.

**Cost.** A bucket's import takes a few requests for each release that it holds.

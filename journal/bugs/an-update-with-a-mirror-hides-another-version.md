# An update that has a mirror did not say that the origins speak another version

Found as new. Severity S3. Mended.

**Found by.** A trial of the changelog's steps to upgrade, on the real programs.

**Promises.** N13.

**How it showed.** A new launcher ran while the origins were still those of fea3be8c. It fetched from the mirror, and then said that no origin answers.

**Cause.** Only a stall named the other version, and a download from a mirror does not stall.

**Fix.** The message of `unconfirmed` names it too. Its `reason` is as before.

**Test.** `and_to_an_update_that_a_mirror_has_spared_any_stall`, which was seen to fail without the fix.

**Cost.** None.

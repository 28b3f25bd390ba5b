# A second withdrawal hides the first on a mirror

Found as new. Severity S1. Mended.

**Found by.** An independent test of withdrawals.

**How it showed.** Two releases shared a mirror's folder, and both were withdrawn while an origin was down. That origin came back, read the mirror, and said yes to the first.

**Cause.** The second copy was asked for only if the first file held a current statement.

**Fix.** It is read whenever the first file is not this release's withdrawal.

**Test.** `a_withdrawals_second_copy_counts_on_a_disk_and_on_the_web_whatever_the_first_file_is`.

**Cost.** One more request where the first file is missing or another release's.

# Vouch misses the withdrawal in the site's copy

Found as new. Severity S1. Open.

**Found by.** An independent test of the publisher's commands.

**How it showed.** A release was withdrawn by its channel, with a key that lay apart. `vouch` on its public folder still succeeded.

**Cause.** `vouch` does not read the folders in `copies.txt`.

**Fix.** None has been tried. It could gather statements as `withdraw` does.

**Test.** `vouch_finds_a_withdrawal_in_the_sites_copy`, which is expected to fail.

**Still open.** `vouch` does not see a withdrawal that lies only in the copy that `promote --copy` made, so a new origin then says yes to that release.

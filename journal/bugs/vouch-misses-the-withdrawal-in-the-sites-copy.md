# Vouch misses the withdrawal in the site's copy

Found as new. Severity S1. Mended.

**Found by.** An independent test of the publisher's commands.

**How it showed.** A release was withdrawn by its channel, with a key that lay apart. `vouch` on its public folder still succeeded.

**Cause.** `vouch` does not read the folders in `copies.txt`.

**Fix.** `vouch` gathers statements with the code of `withdraw`, and takes its turn likewise. Whatever else reads a folder of keys now reads the copies that are noted there too: `promote`, `renew`, `release` and an origin that starts from that folder.

**Test.** `vouch_and_promote_find_a_withdrawal_in_the_sites_copy`.

**Cost.** A noted copy whose statement cannot be read stops `vouch`, `promote`, `renew` and such an origin.

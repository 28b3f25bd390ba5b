# `withdraw` with a key in a folder of its own misses the release's other sites

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**Promises.** W11.

**How it showed.** After a handover, `withdraw CHANNEL --publisher-key new-key/identity.key` succeeded, but wrote only to that channel's site. A second site went on confirming the release.

**Cause.** The release's `--out`, which has the note of its copies, was looked for only if the key lay in another `--out`.

**Fix.** It is looked for around every key that the command uses. `release` and `promote --copy` leave the way to it beside a key that lies apart. A machine that has only a copy of the key still knows only the site that it is given, and the command says to repeat it for any other.

**Test.** `a_key_in_a_folder_of_its_own_withdraws_from_every_site`, which failed before.

**What the first fix left.** On a machine that has only a copy of the key, `withdraw` tells the origins but writes only into the site that it is given, and any that it has filled itself, and exits with 0. Run it for each site. Until then `status` on that site misses the withdrawal, but no origin confirms the release.

**Why it stays.** No fix is possible on such a machine: a promotion on a second site changes nothing that it can read, and it has no way to that disk.

**With the ledger.** A site is only a cache. `status` and `update` ask an origin, and `withdraw` fails while a site that an origin follows lacks the change. The test is `a_site_that_a_machine_with_only_the_key_has_missed_offers_the_release_to_nobody`.

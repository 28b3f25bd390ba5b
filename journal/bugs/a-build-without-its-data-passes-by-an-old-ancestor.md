# A build without its data passes by an old ancestor

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A script took its key from the first release's folder every time. The game grew, and then a build came without the later paks. `update` deleted them, with exit 0.

**Cause.** Each build was compared with the first one alone, and an install took any common ancestor for proof.

**Fix.** A common ancestor counts only if the release is older than the installed one, has a delta, or has an ancestor that the installed one lacks. Otherwise the install compares the files.

**Test.** `keys_that_always_come_from_the_first_release_vouch_for_no_loss_of_later_data`.

**Cost.** A fix of an old version needs `--base` or `--from` to take players back over a large update. A build that names so old a base counts as such a fix.

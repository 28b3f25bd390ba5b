# With a link to the key, `withdraw` misses the release's folder

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A job named its key by a symbolic link to the one in `--out`. `withdraw` ended with 0, and missed that folder and the second site.

**Cause.** Only the link's folder was searched.

**Fix.** The target's is too, by `promote` and by every command that signs a statement.

**Test.** `a_link_to_the_key_withdraws_from_every_site`, which failed before.

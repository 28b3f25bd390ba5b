# `--fetch-only` missed what a later part needed

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs.

**How it showed.** A player changed between two languages that share 40 MiB. The fetch took 1 MiB, and the update 40 more.

**Cause.** The fetch counted on the old language's file, which the update deleted before it made the new one.

**Fix.** New parts join the commit that drops one. A fetch also counts on no kept file, since the game may change that.

**Test.** `a_new_part_is_made_before_the_one_that_it_reads_is_dropped`.

**Cost.** Both parts are on the disk for a moment. A player who lacks that room drops the old one first.

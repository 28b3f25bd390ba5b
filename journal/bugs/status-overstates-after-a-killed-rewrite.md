# `status` overstated the download after a killed rewrite

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of installs.

**How it showed.** It counted the whole pak, and the update then fetched nothing.

**Cause.** A pak in mid-rewrite lies at neither its listed path nor its staged one.

**Fix.** `status` counts the paks in the rewrite's journal as there.

**Test.** `status_counts_no_download_after_a_killed_rewrite`, which failed before.

**Cost.** None.

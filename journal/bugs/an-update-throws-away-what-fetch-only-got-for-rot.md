# An update threw away what `--fetch-only` had fetched to mend rot

Found as new. Severity S1. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** The fetch saw rot and took the whole file. The update then deleted that and went for the delta, which could not apply.

**Cause.** The fetch did not note what it had found, and the update plans from the record.

**Fix.** A fetch brings the record into line with its survey, as an update does.

**Test.** `what_was_fetched_to_mend_rot_is_used`.

**Cost.** None. The case that showed it takes its yes from the web, and so was run again with `--web-confirms` added to its release.

# Settings that are a link in the build are not kept

Found as new. Severity S1. Mended.

**Found by.** An independent test of other testers' leads, on real processes.

**How it showed.** The build's settings were a link to its defaults, under `--keep`. The game saved by a rename, and the next `update` set that file aside.

**Cause.** Only files can be marked, and `release` passed over links in silence.

**Fix.** A link that a pattern or an inherited mark covers is a mistake. Once it has been forced, later releases do not ask again.

**Test.** `a_link_that_would_be_kept_is_refused_once`.

**Cost.** The studio puts a copy in the link's place.

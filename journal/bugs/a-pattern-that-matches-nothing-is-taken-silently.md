# A pattern that matches nothing is taken in silence

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** An `--exclude` that began with the build's folder, had another case, or was a list, left nothing out, and players got private files. Such a `--keep` marked nothing.

**Cause.** Nothing counted a pattern's matches.

**Fix.** A pattern that would cover a file but for such a slip is a mistake, and so is a new `--keep` or `--executable` with no match. Any other pattern with no match gets a warning, since a build may lack what a script always leaves out.

**Test.** `a_pattern_that_misses_its_files_is_refused_or_named`.

**Cost.** A pattern that is meant so needs `--force` once.

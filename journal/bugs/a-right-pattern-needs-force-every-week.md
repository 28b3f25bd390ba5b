# A right pattern needs `--force` for each new file

Found as new. Severity S3. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** A pattern named a program, and a data folder had that name in another case. Each new file there was refused.

**Cause.** Only the paths that had been shipped counted as confirmed.

**Fix.** For a repeated pattern, a nearly matching folder that has shipped files is confirmed as a whole.

**Test.** `a_folder_that_a_pattern_nearly_matches_is_forced_once`.

**Cost.** None known.

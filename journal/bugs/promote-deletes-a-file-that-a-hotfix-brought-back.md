# `promote` deleted a file that a hotfix had brought back

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** 1.1 dropped a file by mistake, a beta was built on it, and a hotfix restored the file. Promoting the beta deleted it again, with exit 0.

**Cause.** The guard let any file go that the new release lists as dropped, however old that drop was.

**Fix.** A drop counts only if the last build that both releases descend from had the file.

**Test.** `a_beta_takes_no_file_that_a_hotfix_has_brought_back`.

**Cost.** If the replaced release has no delta from a build that they share, `promote` needs `--drop` again.

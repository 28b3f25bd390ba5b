# An open release names a sealed build's files

Found as B79. Severity S1. Mended.

**Found by.** An independent test of the known bugs, on real processes.

**How it showed.** A job gave a hotfix every build that it had as `--from`, the sealed one too. The hotfix's manifest listed that build's files.

**Cause.** An index lists each old build, and nothing compared those with the sealed release in `--keys`.

**Fix.** It is a mistake if an old build is the sealed one, or has a path that only the sealed one has. Without `unlock.key`, any path that no open release has counts, unless the sealed release names that build as an old one.

**Test.** `an_open_release_is_not_made_from_a_sealed_build`.

**Cost.** None. `release` knows of no sealed release but those in `--keys` and `--base`.

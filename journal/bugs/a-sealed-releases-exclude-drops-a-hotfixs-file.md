# A sealed release's `--exclude` leaves out a hotfix's new file

Found as new. Severity S1. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** A hotfix added a file in a folder whose name only the sealed release excluded. No player got it.

**Cause.** Exclusions were inherited from any later release in `--keys`.

**Fix.** An open release on another base does not inherit them from a sealed one. A hotfix ships such a file and names it in a warning. A build with paths that the sealed release added is refused.

**Test.** `a_sealed_releases_exclude_spares_a_hotfix_and_guards_its_own_successor`.

**Cost.** If the sealed release added no path, its open successor on the old base counts as a hotfix, and gets only the warning.

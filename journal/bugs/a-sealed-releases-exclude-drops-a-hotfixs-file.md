# A sealed release's `--exclude` leaves out a hotfix's new file

Found as new. Severity S1. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** A hotfix added a file in a folder whose name only the sealed release excluded. No player got it.

**Cause.** Exclusions were inherited from any later release in `--keys`.

**Fix.** [No earlier `--exclude` is applied unasked](a-one-off-exclude-is-inherited-for-ever.md). A first fix shipped the file with a warning, and so would have shipped a day-one patch's symbols too.

**Test.** `a_sealed_releases_exclude_spares_a_hotfix_and_guards_its_own_successor`. The script that showed the bug stops at the refusal. A copy of it follows the refusal's advice, if that names the folder, and judges the same.

**Cost.** Such a hotfix needs `--exclude ''` and `--force`.

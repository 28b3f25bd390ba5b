# A sealed release's `--keep` holds a hotfix back

Found as new. Severity S1. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** A hotfix mended a file that a sealed release's pattern covered. The file was marked as kept, so players stayed with the broken one.

**Cause.** Inherited patterns applied to files that the base shipped unmarked.

**Fix.** An inherited pattern marks only files that the base lacks. If the later release has marked the mended file itself, [the studio is asked](a-day-one-patch-resets-kept-settings.md).

**Test.** `a_later_releases_keep_marks_no_file_of_a_hotfixs_base`.

**Cost.** None besides that page's.

# A sealed release's `--keep` holds a hotfix back

Found as new. Severity S1. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** A hotfix mended a file that a sealed release's pattern covered. The file was marked as kept, so players stayed with the broken one.

**Cause.** Inherited patterns applied to files that the base shipped unmarked.

**Fix.** An inherited pattern marks only files that the base lacks. Marks pass on by path, but not from a sealed release to an open hotfix beside it.

**Test.** `a_later_releases_keep_marks_no_file_of_a_hotfixs_base`.

**Cost.** A file that an open later release has itself marked stays marked, since players may have that release.

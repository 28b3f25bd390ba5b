# An `--exclude` for one release is inherited for ever

Found as new. Severity S1. Mended.

**Found by.** A review of the fixes to `release`.

**How it showed.** One release left out a folder that was not ready. Every later one left it out too, with exit 0 and no word.

**Cause.** An option that is left out on purpose looks like one that is forgotten, and `release` took it for that.

**Fix.** If no `--exclude` is typed and an earlier one matches something, `release` refuses, and names it. So it neither leaves a file out nor ships one unasked.

**Test.** `what_one_release_left_out_is_not_left_out_of_later_ones_unasked`.

**Cost.** A studio whose builds hold such files types `--exclude` each time.

# A new file under an inherited pattern is not kept

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** The first release had `--keep '*.ini'`, and the next added `input.ini` with no `--keep`. Each `update` reset the player's keys. Without `--exclude` it also shipped the symbols, and without `--executable` the program lost its bit.

**Cause.** Kept files were inherited as paths, and the other two options not at all.

**Fix.** All three are inherited as patterns. The index has those of `--keep` and `--executable`, as addition 3. Those of `--exclude` name what players should not learn of, so they lie in `excluded.txt` in `--out`, and the index only says that there are some. Typed patterns that cover less than the earlier ones are a mistake.

**Test.** `every_kind_of_pattern_is_inherited_and_covers_new_files`, `a_mark_outlasts_a_release_that_lacks_the_file` and `typed_patterns_that_cover_less_than_the_last_are_refused`.

**Cost.** An addition to the index. A release of an earlier version passes on only its kept paths, so a studio gives its patterns once more.

# An `--exclude` with a space is refused for a clean build

Found as new. Severity S3. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** `--exclude '* - Copy*'` ended with 2 when there was nothing to leave out.

**Cause.** Every idle pattern was split at spaces, and `*` covers all.

**Fix.** Spaces make a list only if each word has a letter or digit, and either looks like a path or matches one.

**Test.** `a_name_with_spaces_is_not_taken_for_a_list`.

**Cost.** A list with spaces that has a bare name which is absent gets only a warning.

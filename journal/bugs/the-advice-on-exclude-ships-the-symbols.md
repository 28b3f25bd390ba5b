# The advice on `--exclude` ships the symbols

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A studio forgot two patterns, and the refusal named the files of only one. It advised `--exclude ''`, which let the other's files out too.

**Cause.** All patterns shared one list, which was cut short.

**Fix.** Each pattern is named with its own files, and the advice is to give the others again.

**Test.** `each_forgotten_exclude_is_named_with_its_own_files`.

**Cost.** None.

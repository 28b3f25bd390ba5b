# Keys without their manifest drop the kept files and the parts

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The studio had moved `public/` to its web server. The next release, with `--keys` and no base, inherited nothing and said nothing. `update` reset the settings.

**Cause.** A manifest that was missing counted as no earlier release, and a damaged one got only a warning.

**Fix.** Both are a mistake, unless there is a base, or `--keep` shows that the script gives its own patterns. Then there is a warning.

**Test.** `keys_whose_release_is_gone_need_a_base_or_the_patterns`.

**Cost.** A job that has only the keys adds `--base`, or `--keep ''`.

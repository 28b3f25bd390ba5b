# A withdrawal that was made by URL was overwritten by an amendment by path

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** With the origin down, `amend PATH --origins-down` did not see what `withdraw URL` had written into the same folder, and printed an
upload that replaced it. `publish --keys` did not see it either.

**Cause.** The two forms write different files, and each read only its own.

**Fix.** These commands read every statement that either form leaves in the folder of keys.

**Test.** `one_that_was_made_by_url_is_not_overwritten_by_an_amendment_by_path` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** None.

**Independent check.** After a withdrawal by URL, an independent tester's `amend` by path and `publish --keys` were both refused. But with a plain file called
`public` beside the key, `withdraw` now exits with 1 and tells nobody (3 of 3).

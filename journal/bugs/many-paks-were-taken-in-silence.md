# With little room, an update of many files was silent and deaf for minutes

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** 908 small files were to be rewritten in place. For 110 s there was no event, the game was not ready, and SIGTERM was not obeyed.

**Cause.** For each file in turn, the update looked through every process for its users and synced three folders, before the phase was told and without heeding
a stop.

**Fix.** The phase is told first. All the files are taken out, their users are looked for once, and each folder is synced once. A stop is heeded while they are
hashed.

**Test.** `many_paks_are_taken_together` in `crates/update/src/install/tests/untouched.rs`. It was run without the fix, and failed.

**Cost.** `rewriting` may be told of a rewrite that is then given up.

**Independent check.** An independent tester reran the first case with 1,000 files in place, and SIGTERM was obeyed in 0.5 s. Kills and failed calls
during rewrites of three paks lost nothing, nor did 360 power cuts in random updates.

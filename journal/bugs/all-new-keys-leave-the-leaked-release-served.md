# After a release with all new keys, a seeder never serves the live one

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** After a leak, a release was made with only the publisher's key. The channel went on serving an earlier one with the leaked keys, which kept the live one off each seeder's port. `promote` did not name it.

**Cause.** `promote` compared two releases' origins only if their admission keys were equal. Servers compare them always.

**Fix.** So does `promote`.

**Test.** `a_release_with_all_new_keys_ends_the_serving_of_the_old_keys_releases`, which failed before.

**Cost.** After a release that has forgotten `--keys`, servers drop the earlier ones, and fetch one again for a rollback.

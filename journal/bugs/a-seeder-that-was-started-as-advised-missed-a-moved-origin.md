# A seeder that was started as `withdraw` advised did not tell a moved origin

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** The origin was cut off during `withdraw`. A seeder was started with the file that the error named. It called only the published address, and a player saved the patch.

**Cause.** The list of servers had been moved to [a second file](an-amendment-hid-a-withdrawal-from-old-launchers.md), which no output named.

**Fix.** The output and the error name both files.

**Test.** `the_list_is_named_among_the_files_for_a_server_that_is_to_tell_a_moved_origin` in `crates/cli/tests/commands/former_servers.rs`. It was written after the fix, and was not run without it.

**Cost.** The operator must copy both. A seeder that has only the withdrawal still calls only the published address.

# `status` ignored the limit on disk

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients, as a lead.

**How it showed.** In Rust, C and Node, `status` with a limit gave the `disk_bytes` of an update without one. So a launcher could ask for nearly twice the room that the update would take. The command had no such option.

**Cause.** The plan that `status` makes was never given the limit, and the C library did not pass it on either.

**Fix.** Both do, and the command takes `--max-disk`.

**Test.** `status_gives_the_plan_of_an_update_with_the_same_limit`, which was seen to fail with the option and without the fix.

**Cost.** None.

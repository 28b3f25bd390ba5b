# A paused server stopped the other servers' tickets and bans

Found as new. Severity S2. Mended.

**Found by.** The independent test of `serve`.

**How it showed.** In 16 of 60 pauses under load, the server held the folder's one lock, and `update` and `ban` failed at the other server.

**Cause.** The lock was held across two syncs, for every file, and could not be taken away.

**Fix.** Each file has [a turn](../a-swap-with-no-lock.md), which covers no sync, and which anybody may revoke.

**Test.** `a_writer_that_is_paused_after_its_comparison_stops_nobody_and_overwrites_nothing` and `what_killed_writers_have_left_is_deleted`, in `crates/store/src/folder/turn.rs`.

**Cost.** A writer of the very file that the paused one was swapping waits a second.

# An origin's full disk stopped updates from the mirror

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** The only origin had no room for a live release made with `--web-confirms`. Players exited with 13, though they installed it once the origin was dead.

**Cause.** The origin sent `NotServed`, as for a dropped release, and that outranks the web's yes.

**Fix.** It sends none for the live release of an unexpired channel, unless its archive has a withdrawal of it, or a file for it that it could not read.

**Test.** `an_origin_that_cannot_copy_the_live_release_does_not_overrule_the_web` in `crates/cli/tests/commands/server_memory.rs`. It was not run without the fix.

**Cost.** A player who waits for such an origin is no longer given the reason `not_served`.

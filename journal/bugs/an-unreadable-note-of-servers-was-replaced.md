# `amend` replaced a note of servers that it could not read

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** `PATCH.servers-so-far` was another user's. `amend` warned once and replaced it, and `withdraw` then left out a removed mirror in silence.

**Cause.** A note that could not be read counted as empty.

**Fix.** It is left as it is, so every command warns until it can be read again.

**Test.** `a_note_of_them_that_cannot_be_read_is_not_replaced` in `crates/cli/tests/commands/former_servers.rs`. It was run without the fix, and failed.

**Cost.** An amendment that is made meanwhile is not noted.

**Independent check.** An independent tester reran the first case, and `withdraw` named the removed mirror.

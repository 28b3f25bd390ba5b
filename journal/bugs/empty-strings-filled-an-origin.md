# A stranger's statements of empty strings filled an origin's memory

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Callers with no ticket sent statements that listed 49,000 empty addresses. The origin was at 1.5 GiB within 3 s, and a newcomer took 37 s instead of one, or did not finish.

**Cause.** A statement's lists were the only ones on the wire with no limit. Each byte became a string of 24 bytes, and the origin's backlog charges a message by its frame.

**Fix.** A statement with more origins or mirrors than a patch can have is a malformed frame, which is dropped as it is read, and costs the link.

**Test.** `a_statement_with_more_servers_than_a_patch_can_have_is_malformed` in `crates/protocol/src/wire/framing.rs`. It was run without the fix, and failed.

**Cost.** None. No such statement was ever valid.

**Independent check.** An independent tester reran the flood of statements for 20 s: the origin stayed at 38 MiB, and a newcomer saved after 12 s.

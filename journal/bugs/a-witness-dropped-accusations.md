# A witness threw away every accusation but the last 32

Found as J2. Severity S2. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** 100 peers each sent one bad block that was asked for, and all failed under one key. 68 were never expelled, though a holder answered at once.

**Cause.** A new accusation pushed out the oldest, and its block had already left the quarantine.

**Fix.** A block leaves the quarantine only if there is a place for its accusation. Otherwise its signer is banned, and the block stays in the room that was set aside
when it was requested, to be checked again when a place is free. Only the accusation of a culprit that is shut out already gives up its place. The next sketch now goes as
soon as a proof comes, and not at the next tick.

**Test.** `a_hundred_injectors_that_fail_under_one_key_are_all_expelled` and `bad_blocks_beyond_the_memory_for_accusations_wait_in_their_slots_for_their_turn` in
`crates/protocol/tests/rules/accusations.rs`.

**Cost.** A peer's own accusations may hold 16 MiB of blocks. At blocks of 256 KiB that was 8 MiB.

**Independent check.** The code was read for variants of the attack, and none was found. No new case was run.

# A machine that was left running answered for an origin that had been moved

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** An origin was moved, and its old machine came up again. With the new one down or cut off for 4 s, `withdraw` printed `told` with the new address,
and exited with 0. A player then saved the withdrawn patch from the new machine.

**Cause.** [The published address was dialled after one failed dial](an-origin-that-was-moved-back-was-not-found.md), and an answer from there counted as the
origin's. That also ended a last look, before it had asked the mirrors.

**Fix.** The listed addresses get all their time first. Of an answer at a former one, only the signed statements count. So a last look goes on to the mirrors,
`amend` needs `--origins-down`, and `withdraw` tells that machine, names it, and exits with 7 unless another peer has confirmed.

**Test.** `so_does_a_withdrawal` and `a_machine_that_was_left_running_there_keeps_no_last_look_from_the_mirrors` in `crates/cli/tests/commands/moved_back.rs`. Both were
run without the fix, and failed.

**Cost.** `withdraw` exits with 7 after a move that was announced and not yet made, though it has told the origin, and `amend` then needs its option.
A running peer that cannot reach the new machine
still links with the old one, which to it is an origin that has missed the news. So after a move, disable the old machine and delete its key.

**Independent check.** An independent tester found that `amend --origins-down` still took the old machine's receipt. It now does so only in an amendment that
moves that origin. The test is `a_machine_that_an_origin_has_left_does_not_confirm_an_amendment`.
An independent tester reran the four first cases, which held, and found that `amend --origins-down` still took the old machine's receipt (3 of 3).
After the fix for that it ends with 7, unless the amendment itself moves that origin.

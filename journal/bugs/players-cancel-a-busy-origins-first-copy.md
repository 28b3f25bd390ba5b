# Players cancel a busy origin's blocks, and its first copy takes several times as long

Found as new. Severity S2. Open.

**Family.** Slow downloads.

**Found by.** The independent test of late and unfinished launches.

**Promises.** 5a.

**How it showed.** With no fault and no attacker, a lone origin could send the patch in 34 s. Eight real players had it after 48 s, but none of 32 had it after 101 s, nor in a longer run after 149 s. In the simulator, 64 players waited 725 s for a copy that takes 218.

**Cause.** Traced only in the simulator. A player cancels after 5 s without a block, and a busy origin's round of its takers is longer. The origin counts the cancelled blocks as sent, so its hints run out early, and everyone then asks for the same generations.

**Fix.** None yet. [An attempt](../three-rules-that-were-not-kept.md) waited for an origin that is heard, and named cancelled blocks again. It helped in the simulator, and was not shown to on real processes.

**Test.** The expected failures below each show one cause in a single node.

**Cost.** None.

**Still open.** While one slow origin has the only copy and dozens of players ask it, they can wait over three times as long as one copy needs. No real run was followed to its end.
The expected failures are `a_player_waits_for_a_busy_origin_unless_somebody_else_has_the_generation` and `blocks_that_never_left_are_named_again`, in `crates/protocol/tests/rules/first_copies.rs`.

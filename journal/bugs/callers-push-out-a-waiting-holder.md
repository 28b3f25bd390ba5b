# With no keys, callers can push out the honest holder before its turn at a failed generation

Found as new. Severity S2. Open.

**How it showed.** In an independent check on the rig, two polluters spoiled a generation, the only honest holder had dialled the player, and sixteen callers with fresh tickets came
every three intervals. The player had not finished after 1,200 intervals. Of eighteen rhythms and numbers of callers, two did that, and with the others it finished within 90.

**Cause.** A holder that [waits for its turn](polluters-take-turns-at-a-refetch.md) is not closed as idle, but its place counts as idle and may go to a caller. When it gets in again,
it is last in the turns.

**Fix.** None yet. Anyone can claim to hold the generation, so sparing all who wait would let attackers keep every place.

**Test.** `callers_cannot_push_out_a_holder_that_waits_for_its_turn` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** None.

**Still open.** While no origin can be reached, polluters and a steady stream of callers with fresh tickets can keep a player from finishing, if its only honest holder is one that dialled it.
The expected failure is `callers_cannot_push_out_a_holder_that_waits_for_its_turn`.

# With no keys, two polluters could keep a failed generation to themselves for ever

Found as J3, L6. Severity S2. Mended.

**Found by.** The independent reviews of checks, proofs and expulsion; and of liveness.

**How it showed.** Beside an honest holder, a player had not finished after 1,200 intervals, and nobody was expelled. An origin could be kept from
mending itself in the same way.

**Cause.** The refetch went to whoever seemed quickest, which a new link does. Each polluter's turn outlasted the other's ban. The honest sender's
last blocks could also be cancelled in favour of a neighbour that could not be asked for them.

**Fix.** Holders take turns by the time since their last, with origins first and new links last. A sender whose set held another's blocks keeps the
turn. Nobody overtakes a refetch. A slow holder gets twice as long for a block at each of its turns.

**Test.** `two_polluters_cannot_take_turns_at_a_failed_generation_for_ever`, `two_polluters_cannot_keep_an_origin_from_mending_its_copy` and
`a_holder_that_takes_many_intervals_for_a_block_still_gets_a_whole_turn` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** The quickest holder is no longer the one that is asked. Each polluter ahead of the honest holder still gets its turn, of 32 slow blocks.

**Independent check.** In twelve simulated launches, 40 to 50 attackers that drip bad blocks, shuffle requests or withhold them surrounded three players and a seeder, while the origin was
dead or rotten. Every player saved, within 42 s, and no honest link was cut. In six of the eight with a dead origin an expulsion was [late](evidence-is-late-to-reach-a-holder.md), by up to half an interval.
On the rig, callers with fresh tickets could still [push the honest holder out before its turn](callers-push-out-a-waiting-holder.md).

# A crowd that is short of processor time wastes most of its work

Found as new. Severity S3. Partly mended.

**Family.** Late expulsions under load.

**Found by.** The independent test of the system at its limits.

**Promises.** None.

**How it showed.** 220 players on one core received a third to three fifths of what 100 did. Of the blocks that they mixed for each other, one in twenty arrived.

**Cause.** A player asked all its neighbours for a block or two. Each got a core twice a second and then sent 45 ms of its line, so the blocks were cancelled before they left.
Late stamps, keys and pages brought more seals, audits and dials, which made the next ones later.

**Fix.** [An overloaded peer](../overload-costs-only-time.md) asks few senders for whole batches, and allows for its own lateness before it does anything about another's. Its loop wakes less often, and sends more each time.

**Test.** `an_overloaded_player_asks_two_players_for_whole_batches_one_after_the_other_and_the_origin_besides`, `an_overloaded_player_waits_longer_before_it_audits_or_seals_again`,
the others in `rules/overload.rs`, and `a_loop_that_is_always_late_wakes_less_often_and_saves_up_for_it`.

**Cost.** An overloaded peer's audits are up to 4 s later, and its bursts are longer.

**Still open.** On one core, 220 players receive only two thirds of what 100 do, since each has a fixed cost.

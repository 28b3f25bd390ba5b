# A late origin made players drop their deltas

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** A hotfix's objects reached the origin two minutes late. A player that needed a delta of 1,334 bytes then fetched 49 MB, and one with a `--max-disk` that fitted the delta ended with 8.

**Cause.** The [fix for a lost delta](a-lost-delta-stalls-an-update-beside-the-whole-build.md) turned to the whole build after a long stall, without asking whether anybody had that, or whether it fitted.

**Fix.** A stalled update turns only if neighbours who are serving offer all that it would need of the whole build, and none offers the delta. It turns back after another stall if the delta is offered. If the whole build does not fit, it goes on waiting for the delta.

**Test.** `an_update_keeps_to_its_delta_while_nobody_offers_the_whole_build_either` and `an_update_waits_for_its_delta_if_the_whole_build_does_not_fit`. The first fix asked for all of the whole build, so one lost piece that the player had no use for kept it waiting: `so_it_does_if_a_piece_of_that_is_lost_which_it_does_not_need`.

**Cost.** None.

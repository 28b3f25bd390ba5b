# A clock that was wrongly called synchronised outranked all evidence

Found as new. Severity S2. Mended.

**Found by.** An independent test of [the rule on synchronised clocks](../whose-word-on-the-time.md), on real processes. That rule had caused it.

**How it showed.** In four ways:

1. One origin's time service stepped it a minute ahead, and every download stopped, beside a right origin.
2. Two origins shared a wrong time service. After one was mended, the players that had heard it stayed refused.
3. A frozen origin doubted its clock, trusted it again once its players had left, and refused every newcomer.
4. A newcomer that was an hour slow was served, since its own kernel said synchronised.

**Cause.** A marked stamp was ranked before it was compared with that origin's earlier time. An origin was held to every time that it had marked, even a wrong one. The sign of a freeze lasted only as long as the doubt. A peer's own mark needed nobody to agree.

**Fix.** An origin is held only to a marked time that it has shared with the peer, and loses its rank by falling behind that time. One that is stepped [drops its mark](a-frozen-origin-outranks-a-synchronised-one.md). A frozen origin stays discredited as any other does, until a neighbour bears it out or its clock is set.
A peer's own mark does not count while no neighbour tells its time.

**Test.** `a_step_costs_the_mark_until_the_system_says_yes_and_the_new_time_has_more_backers`, `a_synchronised_origin_counts_again_once_its_time_service_is_mended`, `a_freeze_is_not_forgotten_when_those_who_saw_it_leave`
and `a_synchronised_newcomer_is_refused_if_no_neighbour_tells_its_time`. Each failed before the fix.

**Cost.** Beside a wrong origin, liars that are all of a synchronised player's neighbours can have it refused, [as they can any other](liars-back-a-wrong-origin.md). [A freeze that nobody saw](a-time-service-does-not-notice-a-freeze.md) has a page of its own.

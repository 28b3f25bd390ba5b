# A move by channel skips served releases

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `amend CHANNEL --move-origin` succeeded, but left the old address in a release to which that origin had been added, and in one from before a handover.

**Cause.** It compared only the published origins, and passed over other keys' releases.

**Fix.** That of [the move of a dead origin](moving-a-dead-origin-leaves-the-earlier-releases-behind.md).

**Test.** `an_origin_is_moved_for_the_releases_from_before_a_handover` and `an_origin_is_moved_for_the_release_to_which_it_was_added`.

**Cost.** None.

# Moving a dead origin leaves the earlier releases behind

Found as new. Severity S2. Open.

**Found by.** An independent test of the publisher's commands.

**How it showed.** `amend CHANNEL --move-origin --origins-down` moved a dead origin for the live release alone, so updates failed after a rollback.

**Cause.** `amend` stops at the failure to tell anyone of the first amendment, and then advises a form that skips the others.

**Fix.** None has been tried. It could go on, and keep the channel in its advice.

**Test.** `a_dead_origin_is_moved_for_the_earlier_releases_too`, which is expected to fail.

**Still open.** If the origin is down, the advice of `amend CHANNEL --move-origin` moves it only for the live release, so a rollback goes back to its old address.

# `status` left an install with no lot out of a rollout

Found as new. Severity S1. Mended.

**Found by.** The independent test of installs.

**How it showed.** For an install of an earlier program, `status` said `up_to_date` in a rollout to 99%, and the next `update` changed the game.

**Cause.** `update` drew a lot, and `status`, which writes nothing, went on with none.

**Fix.** During a rollout, an install with no lot is not up to date. Its next update draws one.

**Test.** `a_copy_of_an_install_draws_its_own_lot_and_status_waits_for_that`.

**Cost.** One update that may find nothing to do.

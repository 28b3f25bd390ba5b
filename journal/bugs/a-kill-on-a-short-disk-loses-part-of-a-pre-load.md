# After a kill on a short disk, part of a pre-load was fetched again

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** The update at the unlock copied a pak, and deleted each object once it was applied. It was killed. The next run rewrote that pak in place, and downloaded its changes again.

**Cause.** A plan that keeps its objects was preferred to any that deletes them. Halfway through, little was left to make, so such a plan fitted if it rewrote the pak in place. But a rewrite makes no use of the staged copy, which stood in for the deleted objects.

**Fix.** Of two plans that fit, the one that deletes its objects wins if it fetches less.

**Test.** `a_restart_keeps_the_copy_of_a_pak_that_stands_in_for_a_preload`, which failed without the fix.

**Cost.** Such a run has no objects left to share, as the killed one would have had none.

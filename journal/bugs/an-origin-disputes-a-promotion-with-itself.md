# An origin disputes a promotion with itself

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** With one channel in one place, some updates that ran during a promotion got exit 13. An origin behind a stale cache gave no player the rollback that another origin had told it of.

**Cause.** An origin sends no channel on which its places disagree. It counted its own later copy as one of the sides.

**Fix.** A dispute takes two followed places that differ from each other.

**Test.** `an_origin_behind_a_stale_cache_passes_on_a_rollback_that_it_had_from_another`.

**Cost.** None.

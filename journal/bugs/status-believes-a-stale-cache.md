# `status` believed a stale cache

Found as new. Severity S1. Mended.

**Found by.** A review of the causes of the known bugs, on the real programs.

**Promises.** None.

**How it showed.** A release was withdrawn and replaced. Behind a cache that still had the old channel, `status` said `up_to_date` with no withdrawal, though the origin knew better.

**Cause.** `status` asked the origins only about a step back.

**Fix.** `status` always asks, goes by the origin's ledger, and says in `confirmed` whether one answered.

**Test.** `status_behind_a_stale_cache_tells_of_the_live_release_and_of_a_withdrawal`.

**Cost.** One call to an origin, and a few seconds if none answers.

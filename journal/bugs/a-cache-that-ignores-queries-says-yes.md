# A cache that ignores both `no-cache` and queries says yes to a withdrawn release

Found as new. Severity S1. Open.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** A mirror gave its old "current" statement whatever the request's headers and query, with an `Age` of a day. A player that reached no origin installed the withdrawn release, with exit 0.

**Cause.** The statement has no expiry, so an old copy reads like a new one.

**Fix.** None yet. Refusing an answer with a large `Age` would keep every sound release from such a mirror's players, and not every cache sends that header. The statement has a field for an expiry, and nothing renews it yet.

**Cost.** None.

**Still open.** A CDN that keeps a statement, and leaves queries out of its cache key, says yes to players who reach no origin until its copy expires. Serve statements with `no-cache`, or purge them after `withdraw`.
The expected failure is `a_cache_that_ignores_queries_says_no_yes`.

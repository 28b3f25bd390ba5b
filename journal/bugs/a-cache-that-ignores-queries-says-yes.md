# A cache that ignores both `no-cache` and queries says yes to a withdrawn release

Found as new. Severity S1. Partly mended.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** A mirror gave its old "current" statement whatever the request's headers and query, with an `Age` of a day. A player that reached no origin installed the withdrawn release, with exit 0.

**Cause.** The statement has no expiry, so an old copy reads like a new one.

**Fix.** An answer with an `Age` of over 5 s is no yes, and the player is told that a cache is the cause. That holds for a 404 too, where a 404 would be a yes. A withdrawal from such a cache still counts.
The tests are `a_cache_that_ignores_queries_says_no_yes` and `a_404_that_a_cache_has_kept_is_no_yes_unless_its_server_says_so_too`.
[A channel](../channels.md) bounds the rest: `past_the_expiry_neither_a_cache_that_hides_its_age_nor_an_origin_with_an_empty_disk_is_believed`.

**Cost.** Players who reach only such a cache wait even for a sound release, until the cache asks its server again or an origin answers.

**Still open.** A cache that keeps a statement, leaves queries out of its cache key and sends no `Age` says yes to players who reach no origin, since nothing tells its answer from the server's. For a player that came by a channel, that ends when the channel expires; for one that came by a manifest, it does not. Serve statements with `no-cache`, or purge them after `withdraw`.
The expected failure is `a_cache_that_also_hides_its_age_says_no_yes`.

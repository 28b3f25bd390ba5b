# A cache that ignores both `no-cache` and queries says yes to a withdrawn release

Found as new. Severity S1. Mended.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** A mirror gave its old "current" statement whatever the request's headers and query, with an `Age` of a day. A player that reached no origin installed the withdrawn release, with exit 0.

**Cause.** The statement has no expiry, so an old copy reads like a new one.

**Fix.** An answer with an `Age` of over 5 s is no yes, and the player is told that a cache is the cause. A withdrawal from such a cache still counts.
The test is `a_cache_that_ignores_queries_says_no_yes`.
So is a hit that a cache reports with no `Age`: `a_cache_that_keeps_404s_too_says_no_yes_if_it_tells_of_a_hit`.

nginx tells nothing, and sends a `Date` of its own. So a withdrawal also lies under a name that no file has had before, and a current statement counts only once that name has been asked for:
`a_cache_that_keeps_the_current_statement_and_hides_its_age_has_not_seen_the_withdrawals_name`.
[A channel](../channels.md) bounds the rest: `past_the_expiry_neither_a_cache_that_hides_its_age_nor_an_origin_with_an_empty_disk_is_believed`.

**Cost.** Players who reach only such a cache wait even for a sound release, until the cache asks its server again or an origin answers.

Each yes from the web takes one more request, and the studio uploads one more file after `withdraw`.

**The rest.** A cache that keeps every answer and tells nothing cannot be told from its server. So [the web says no yes by default](a-silent-cache-says-yes.md), and these rules are for releases that were made with `--web-confirms`.

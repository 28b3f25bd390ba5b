# A cache that tells nothing says yes

Found as B1. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which reproduced it on real processes.

**How it showed.** A cache kept statements and 404s, ignored queries and hid its age. A player that reached no origin installed a withdrawn release through it.

**Cause.** A mirror's current statement was a yes. [The earlier fix](a-cache-that-ignores-queries-says-yes.md) caught only caches that show themselves.

**Fix.** By default only an origin says yes. See [Who says yes](../who-says-yes.md).

**Test.** `a_cache_that_also_hides_its_age_says_no_yes`, which was an expected failure.

**Cost.** While a player reaches no origin, it keeps its download and waits, unless the studio has released with `--web-confirms`.

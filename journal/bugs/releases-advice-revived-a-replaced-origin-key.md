# `release`'s advice revived a replaced origin key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes, on the real programs. It was in no release.

**How it showed.** A beta added an origin, and a hotfix replaced another origin's leaked key. The next `release` refused to guess [the added origin's key](a-hotfix-gets-a-second-key-for-an-origin.md), and advised the beta's folder as `--keys`. That brought the leaked key back.

**Cause.** `--keys` gives every origin's key, and the advice spoke only of the added one's.

**Fix.** The advice now begins with `--new-origin-key`, which is always safe, and offers the folder only if no key has been replaced since. `--keys` itself still takes the keys of whichever folder it is given.

**Test.** `a_second_hotfix_must_choose_the_key_of_an_origin_that_a_live_beta_has_added`, whose new check was seen to fail without the fix.

# Unlocking a copy silently unlocks the public folder

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** To try a sealed release, a studio unlocked a copy of it. The key also went into the original's `public/`, unmentioned, and `promote --copy` published it.

**Cause.** Further copies were written before any origin had answered, and only failures were printed.

**Fix.** `unlock` [writes nothing while an origin is silent](unlock-gives-out-a-withdrawn-releases-key.md), and names each file that it writes. `promote` says whether a release is sealed or unlocked.

**Test.** `no_file_gets_the_key_while_an_origin_is_silent` and `every_file_that_gets_the_key_is_named_and_promote_says_that_it_is_out`.

**Cost.** None.

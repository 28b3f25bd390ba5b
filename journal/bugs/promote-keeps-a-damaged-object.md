# `promote` makes a release live with a damaged object

Found as B71. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** One bit had flipped in an object in the web folder. `promote --copy` exited with 0, and a player with only the mirror never finished.

**Cause.** An object of the right length was not read.

**Fix.** `promote` hashes each of the release's objects in the channel's folders. `--copy` replaces a damaged one. Without it, the promotion is refused.

**Test.** `a_damaged_object_is_replaced_or_stops_the_promotion`. The reproducing script's releases now have `--web-confirms`, since its player reaches only the web.

**Cost.** Each promotion, a rollback too, reads the whole release once, and holds the folder's lock meanwhile.

# A player with no ticket called an origin, and was banned

Found as new. Severity S3. Mended.

**Found by.** [The independent check of a studio](../checking-a-studio.md), before any release let such a player use the CDN.

**How it showed.** With `--cdn-without-ticket`, a player that had begun from the CDN greeted an origin with no ticket. It was banned there for 4 s, and reported `turned_away`. One then heard of old culprits after 2.7 key intervals.

**Cause.** Only dials by an origin's number were held back. The question about withdrawals dials by address.

**Fix.** A peer with no ticket is put no question, and dials nobody.

**Test.** None but `history --studio`, with a seed that leaves 0 or 1 when divided by 5. Five such histories of five showed it before the last mend, and none of three since.

**Cost.** None.

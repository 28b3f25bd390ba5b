# The check of those who only take broke by chance

Found as new. Severity S3. Mended.

**Found by.** An independent check of the promises, as a breach of N8.

**How it showed.** In about one run of five, players that only take got over half as many blocks from other players as those that give.

**Cause.** The check was wrong in two ways, and the system in neither.
- It told the takers to stop uploading only once all six players had started. On a busy machine they had given two or three blocks by then, and each pays for 32. That was so in all 4 of 14 runs that broke.
- It counted blocks that an idle uplink sent. Near the end the givers have little left to ask of each other, and to be served last is to be served then. True takers got up to 69% as many in all, but under 10% as many while a giver waited.

**Fix.** The order goes first, and a run in which a taker gave is not set up. Of the same second half of the blocks, a taker must get under a quarter as many while a giver waits, and fewer in all.

**Test.** `players-who-only-take` in `tools/independent-check/situate` held in 12 runs of 12 on busy cores. The new count still breaks on the four records in which takers were served like givers, at 39 to 64%.

**Cost.** None.

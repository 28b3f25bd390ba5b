# After a hotfix, an update reported a stall and blamed the origins

Found as new. Severity S3. Mended.

**Found by.** An independent test of the swarm's promises.

**How it showed.** With a key interval of 15 s, one switch of releases in three gave `stalled` with `no_keys`, though keys came on time.

**Cause.** The old release's peer asks for no more blocks, and stays until those that it has are judged. Only a pause kept it from counting as stalled meanwhile.

**Fix.** A peer that may ask for no blocks is never stalled.

**Test.** `a_peer_that_is_leaving_is_not_stalled`, which was seen to fail without the fix.

**Cost.** None.

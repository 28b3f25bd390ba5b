# A stale channel is passed over, and not refused

Found as new. Severity S3. Mended.

**Found by.** A comparison of the list of promises with that of fea3be8c.

**Promises.** H3.

**How it showed.** A player's cache held an old copy of the channel. An origin gave it the latest, and `update --fetch-only` fetched the live release. The next `update` read the old copy again, installed the live release, and exited with 0. Promise H3 says 3.

**Cause.** That run has seen a higher serial, so H3 has it refused. But H2 has it install the live release, H8 says that after a fetch it needs only a yes, and X3 that after a kill it resumes.

**Why no fix seemed possible.** One run cannot exit with both. To forget the origin's copy would keep all four to the letter, but would let the stale release in once that origin is out of reach. So the update goes on, and never installs the stale copy's release.

**Fix.** The promise was the fault. Under [the ledger](../an-install-follows-the-ledger.md) an update always goes on by the later ledger, and a stale copy is refused only if it cannot say where the live manifest lies.

**Test.** `a_stale_copy_is_passed_over_once_the_live_release_has_been_fetched_past_it`.

**Cost.** None.

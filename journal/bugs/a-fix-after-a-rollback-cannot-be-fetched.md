# A fix cannot be fetched after a rollback

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** Each release had its own folder on the web. A fix was based on the release that had been withdrawn and rolled back. The origin could not find that base's objects, and no player finished.

**Cause.** The rollback had dropped the base from the channel, and `promote` took any URL to hold everything.

**Fix.** The last eight withdrawn releases stay listed, unserved. `promote` warns of an object that no listed release brings, on the web too.

**Test.** `a_fix_can_be_fetched_though_its_base_was_withdrawn_and_rolled_back`.

**Cost.** `promote` reads up to nine more manifests.

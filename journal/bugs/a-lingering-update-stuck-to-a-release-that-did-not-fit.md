# A lingering update stuck to a release that did not fit

Found as new. Severity S3. Mended.

**Found by.** The independent tests of installs and of the launchers' libraries.

**How it showed.** It never fetched the small fix that had replaced the release, and `install` exited with 8.

**Cause.** Each try began from the same ledger, and failed before any peer could bring a later one.

**Fix.** A lack of room asks the channel, like any refusal that a later ledger may lift ([one rule](../one-rule-for-a-channel.md)).

**Test.** `a_release_that_does_not_fit_hides_no_later_one`.

**Cost.** With origins that are silent, exit 8 comes up to 5 s later.

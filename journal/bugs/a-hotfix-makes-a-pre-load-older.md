# After a hotfix, a pre-load with the default number is refused as older

Found as B113. Severity S3. Open.

**Found by.** A review of the project's own caveats.

**How it showed.** A player pre-loaded a sealed release, and installed a hotfix of the old game. At the unlock, an update by the sealed release's manifest ended with 3.

**Cause.** The default number is the time at which a release is made, so the hotfix has the higher one.

**Fix.** None yet. To admit whatever was once pre-loaded would let a stale manifest undo a release that really is later. Only a channel orders the two.

**Test.** `a_preload_is_installed_after_a_hotfix_with_a_higher_number`.

**Cost.** None.

**Still open.** Install the sealed release by the live channel, or give it a `--number` above the hotfixes'.

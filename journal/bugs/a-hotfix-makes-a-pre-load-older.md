# After a hotfix, a pre-load with the default number was refused as older

Found as B113. Severity S3. Partly mended.

**Found by.** A review of the project's own caveats.

**How it showed.** A player pre-loaded a sealed release, and installed a hotfix of the old game. At the unlock, an update by the sealed release's manifest ended with 3.

**Cause.** The default number is the time at which a release is made, so the hotfix has the higher one.

**Fix.** A pre-load that is still kept is admitted if the game has none of its new files, and most of their paths are as in a build that it has a delta from. A hotfix of those very files looks like a later game, and is still refused.

**Test.** `a_preload_is_installed_after_a_hotfix_with_a_higher_number_but_not_after_a_later_game`.

**Cost.** A studio that goes back to the old game after the unlock must withdraw the sealed release, or its manifest still installs for those who pre-loaded it.

**Still open.** If a hotfix changes most of the files that a pre-loaded release changes, an update by that release's manifest refuses it as older. Install it by the live channel, or give it a `--number` above the hotfixes'. The expected failure is `a_preload_is_installed_after_a_hotfix_of_the_same_files`.

# After a hotfix, a pre-load with the default number was refused as older

Found as B113. Severity S3. Mended.

**Found by.** A review of the project's own caveats.

**Promises.** P2.

**How it showed.** A player pre-loaded a sealed release, and installed a hotfix of the old game. At the unlock, an update by the sealed release's manifest ended with 3.

**Cause.** The default number is the time at which a release is made, so the hotfix has the higher one.

**First fix.** `unlock` signs its time, and a second run keeps the first one's. An install notes when an origin first confirmed each release that it has had, and a channel's serial is the time of its promotion. A pre-load is later than a release that either shows to have been out before the unlock. That holds by its own channel too, which had exited with 3 after any hotfix. The hotfix's manifest is then the older one.

Where no time decides, a manifest's pre-load is admitted if the game has none of its new files, and most of their paths are as in a build that it has a delta from. A game with a small hotfix may also begin a pre-load.

**Its cost.** Six bytes in the statement, and a note in each install. A hotfix that is made after the unlock counts as a fix of the sealed release. A beta from before the unlock counts as a hotfix, for a player who fetches the sealed release.

**Fix.** Under [the ledger](../an-install-follows-the-ledger.md) a sealed release ranks by the time of its unlock, whether the install has fetched it or not.

**Test.** Those in `preloads_and_hotfixes.rs`, and `a_preload_is_installed_after_a_hotfix_with_a_higher_number_but_not_after_a_later_game`.

**Cost.** An install that first gets the hotfix after the unlock takes the sealed release by a channel, but by its manifest only with `--allow-older`.

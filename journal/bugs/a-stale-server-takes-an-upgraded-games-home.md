# After the upgrade, one look at a stale server makes a game refuse its own channel

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's tools.

**Promises.** H2, X17.

**How it showed.** fea3be8c had installed a release that was then rolled back. The first update after the upgrade went to a second URL, which still had the old channel. The next, by the game's own channel, exited with 3.

**Cause.** The earlier note had no place for that copy, and got the second URL's. An earlier program's channel has no id either, so nothing tied it to its own.

**What was tried.** Leaving such a copy without a place. Every channel of its name then counted as the game's own, and one took it back with exit 0. The install cannot tell which of two URLs it came by, so that was undone. `an_import_of_an_older_channel_than_the_install_has_seen_is_refused` guards it.

**Fix.** Under [the ledger](../an-install-follows-the-ledger.md) a name is one channel in a game, so an install keeps no URL for it.

**Test.** `an_install_follows_its_channel_to_another_site_and_not_back_to_an_earlier_ledger`.

**Cost.** None.

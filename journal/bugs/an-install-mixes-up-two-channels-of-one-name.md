# An install mixes up two channels of one name

Found as new. Severity S1. Mended.

**Found by.** An independent test of the updater.

**How it showed.** After one download by `beta/game.channel`, `stable/game.channel` was refused whatever the options. And a later hotfix on the second took a player of the first back to the old game.

**Cause.** The install's note knew a channel by its name alone.

**Fix.** Format 2 of the note has a hash of where each copy lay. Two copies are of one channel if they have one id or one place. A namesake with a lower serial may still be a stale copy at another URL, so it needs `--allow-older`, or an origin that follows it.

**Test.** `an_install_follows_its_channel_to_another_site_and_not_back_to_an_earlier_ledger` and `an_import_of_an_older_channel_than_the_install_has_seen_is_refused`.

**Cost.** A copy that was noted in format 1 counts as having lain wherever its name is next read.

# An origin mixes up two channels of one name

Found as new. Severity S1. Mended.

**Found by.** An independent test of the origins' word on channels.

**Promises.** H2.

**How it showed.** An origin followed `live.channel` and `staging/live.channel`. A player of the first installed the release of the second.

**Cause.** A channel was known by its product and its file's name, so the origin's higher serial passed for a later state of the player's channel.

**First fix.** Version 2 of the file has a signed id, and an origin gives a player only the channel with that id.
If two places that an origin follows still give one id with different live releases, it gives that channel to nobody, confirms only the later, and reports `channel_failed`.
[Installs](an-install-mixes-up-two-channels-of-one-name.md) had the same fault.

A new id for each promotion from another folder was tried, and undone. A fresh checkout cannot be told from a copy, so it [lost rollbacks](a-rollback-from-another-folder-misses-an-origin.md) in plain use.

So `promote` asks. It notes beside the key at which files a channel lies. It refuses to change the live release on a copy elsewhere while one of those is still there, unless it is given `--same-channel`.

**Its cost.** 32 bytes in the file. A job that checks the site out anew, and leaves the last checkout, needs that option, for a rollback too.

**Why it stayed.** A promotion on such a copy reads the very files that one in a fresh checkout does, so no check can tell.

**Fix.** A name is one channel in a game's ledger, which notes the host and the folder of its last promotion. `promote` from anywhere else needs `--same-channel`, on any machine.

**Test.** `a_promotion_on_another_machines_copy_does_not_reach_the_first_sites_players` and `a_second_site_of_one_name_takes_no_other_release_until_the_studio_has_said_what_it_is`.

**Cost.** A staging channel needs a name of its own.

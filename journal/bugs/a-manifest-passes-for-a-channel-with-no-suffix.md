# A manifest passes for a channel whose name has no suffix

Found as B70. Severity S1. Partly mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** A web server gave an old manifest in the place of a channel called `live`, and a new player installed it.

**Cause.** Only the suffix `.channel` tells a first install that it must get a channel, and `promote` took any name.

**Fix.** `promote` begins no channel without the suffix.

**Test.** `a_new_channel_must_be_named_as_one`.

**Cost.** A channel that already has such a name can still be promoted, since launchers hold its URL.

**Still open.** If an existing channel's name does not end in `.channel`, a web server can put an old manifest in its place, and a new player installs that old release. `promote` only warns of such a name, so move launchers to a channel that has the suffix.
The expected failure is `an_existing_channel_with_no_suffix_cannot_be_swapped_for_an_old_manifest`.

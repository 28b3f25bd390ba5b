# A manifest passes for a channel whose name has no suffix

Found as B70. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**Promises.** H2.

**How it showed.** A web server gave an old manifest in the place of a channel called `live`, and a new player installed it.

**Cause.** Only the suffix `.channel` tells a first install that it must get a channel, and `promote` took any name.

**Fix.** `promote` begins no channel without the suffix. For those that exist, an origin's marks give the name of each channel that it follows, and `update` refuses a manifest that lay under such a name, unless its release is live on that channel.

**Test.** `a_new_channel_must_be_named_as_one` and `an_existing_channel_with_no_suffix_cannot_be_swapped_for_an_old_manifest`.

**Cost.** None.

Without such an origin, a first install has the same options, bytes and answers as one that was rightly given that manifest at that URL, so it cannot tell.
To refuse both would bar every manifest whose URL does not end in `.manifest`, and a channel may have that ending too. So no fix is possible on the player's side.

**What the first fix left.** If an existing channel's name does not end in `.channel`, and no origin in reach follows it, a web server can put an old manifest in its place, and a new player installs that release. Move launchers to a channel that has the suffix.
The expected failure is `nor_can_it_if_no_origin_follows_it`.

**With the ledger.** The ledger has every channel's name, and an origin gives it to the player whether or not it follows that channel. A manifest that lies under such a name is refused. `nor_can_it_if_no_origin_follows_it` was an expected failure, and now passes.

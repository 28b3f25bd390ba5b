# A hotfix reads the whole game beside an old channel

Found as new. Severity S3. Mended.

**Found by.** The independent test of a studio's month by the manual, on real processes.

**How it showed.** A hotfix of one byte moved 19 MB of a 20 MB game, against 0.15 MB with no other channel.

**Cause.** Each push made a delta back to the oldest release that was live anywhere.

**Fix.** The second delta leads only to the players' release, from a channel that is not far behind it. `end-channel` ends a channel that is no longer used. See [a channel's history](../a-channels-history.md).

**Test.** `a_hotfix_on_either_side_of_an_old_channel_moves_little` and `an_ended_channel_gives_nothing_and_holds_nothing_back`.

**Cost.** A release that goes from one beta to another has no delta back there.

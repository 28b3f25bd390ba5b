# An origin mixes up two channels of one name

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the origins' word on channels.

**How it showed.** An origin followed `live.channel` and `staging/live.channel`. A player of the first installed the release of the second.

**Cause.** A channel was known by its product and its file's name, so the origin's higher serial passed for a later state of the player's channel.

**Fix.** Version 2 of the file has a signed id, which the first promotion draws. An origin's word counts only for the channel with that id. A grant of version 1 goes by its own hash, which the next promotion keeps.

**Test.** `an_origin_keeps_two_channels_of_one_name_apart`, and `channel_file` for both versions. What is left was only reasoned, and has no test.

**Cost.** 32 bytes in the file. An origin does not correct a stale copy from before a channel was begun anew, or from before its last grant of version 1; it still tells of withdrawals. A copy of a channel's file has its id, and so stays the same channel.

**Still open.** A channel that was begun by copying another's file passes for that channel, so an origin that follows both can give players the wrong one's release. Begin each channel with `promote`.

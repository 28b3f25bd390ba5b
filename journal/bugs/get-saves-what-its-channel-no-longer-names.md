# `get` saved a release that its channel no longer named

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients, as a lead.

**How it showed.** `get CHANNEL` exited with 0 though the channel had expired, or had gone on to another release, and also where an origin gave it the later copy. Once the servers had dropped its release, it stalled for ever.

**Cause.** A save needs no yes, and the channel's rules only took a yes away.

**Fix.** A player whose save is the result ends with 13 if its channel has expired at the start or at the save, or names another release before the save. The download is kept. A manifest has no such limits.

**Test.** The four in `crates/cli/tests/commands/get_by_channel.rs`, of which two were seen to fail without the fix, and two to hang.

**Cost.** A promotion ends a `get` by its channel, which must be run again. So does a clock that is past the expiry, unless `--correct-clock` is given and an origin answers.

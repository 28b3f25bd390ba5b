# An origin warned of a store that had not gone back, and of a channel that had not expired

Found as new. Severity S3. Mended.

**Found by.** An independent trial.

**How it showed.** Just after a change, `/health` could say that the source had gone back. And an origin whose clock was hours ahead said `channel_failed`, though its time servers had put it right and players were served.

**Cause.** The studio hands each change to the origins, which compared it with a read of the store from before. The channel's reader went by the machine's clock.

**Fix.** A read is compared with what the origin held before that read began. The warnings about expiry go by the time that the peers have corrected, and wait until a peer runs.

**Test.** `a_store_has_not_gone_back_if_a_change_has_overtaken_its_read` in `crates/runtime/src/keeper/tests.rs`, and `an_origin_whose_clock_is_ahead_does_not_warn_that_its_channel_has_expired` in `crates/cli/tests/commands/time_servers.rs`.

**Cost.** A store that is restored within a second of a change is reported a second later.

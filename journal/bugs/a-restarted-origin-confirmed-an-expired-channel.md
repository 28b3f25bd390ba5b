# A restarted origin confirmed an expired channel

Found as new. Severity S1. Mended.

**Found by.** The independent test of the mends to the player's side, before any release had the fault.

**How it showed.** An origin with a right clock and no time service was restarted after its channel had expired. A player with a slow clock installed the release, and so did one that had only its manifest.

**Cause.** [A clock that nothing vouched for expired no channel](../when-an-origin-doubts-its-clock.md). The origin counted the term from when its process got the ledger, so each restart began another.

**Fix.** That rule is undone. An origin expires channels by its own clock, unless its time servers show that wrong.

**Test.** `an_origin_that_restarts_after_the_expiry_confirms_nothing_whatever_keeps_its_clock` in `crates/protocol/tests/rules/origin_clocks.rs`. `a_lone_origin_with_an_empty_disk_says_no_yes_once_its_channel_has_expired` has real processes.

**Cost.** [An origin whose clock is past the expiry by mistake](an-origins-wrong-clock-expired-a-channel.md) makes right players wait again.

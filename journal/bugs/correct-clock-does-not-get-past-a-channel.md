# `--correct-clock` does not get past a channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of the updater.

**How it showed.** A player's clock was eight days fast. `update --correct-clock` said that the channel had expired, and called no origin.

**Cause.** The expiry always went by the later of the player's clock and an origin's.

**Fix.** With that option it goes by an origin's fresh stamp, for which the update asks before it gives up.

**Test.** `a_clock_that_is_to_be_corrected_ends_no_channel`.

**Cost.** With no origin in reach, the player's clock still decides.

# A trickle from withholders passed for a full downlink

Found as new. Severity S4. Mended.

**Found by.** A developer, when `neighbours_who_give_nothing_hold_no_player_to_a_pace_or_from_the_seeders` turned red. Its launch had been as slow under three salts of twelve before.

**How it showed.** Beside twelve withholders a download took up to 18.3 s, and 15.3 s without them. The downlink stood nearly idle for most of a second at a time.

**Cause.** Sources are asked only for what is short of the downlink's capacity. A sample of that capacity which was taken while they were being spared was too low, and kept them spared.

**Fix.** The figure is at least the transport's, as far as some second has brought blocks at that rate. Under eight salts the download takes 17.0 to 17.5 s.

**Test.** `a_trickle_from_withholders_does_not_pass_for_a_full_downlink` in `lab/sim/tests/bill.rs`.

**Cost.** None that we saw. Beside honest players the studio's share was the same under eight salts.

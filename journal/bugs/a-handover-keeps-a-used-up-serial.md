# A handover keeps a serial that is used up

Found as new. Severity S2. Mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** A thief had signed the channel with the highest serial. After the handover every promotion had that serial, and players refused about half of them.

**Cause.** The serial was raised with saturation, also across a handover.

**Fix.** A new key counts from the clock, and a serial that cannot rise is an error. An inherited lifetime is held to the range of `--valid`.

**Test.** `a_new_key_is_bound_by_no_serial_or_lifetime_that_the_old_one_has_signed`.

**Cost.** None.

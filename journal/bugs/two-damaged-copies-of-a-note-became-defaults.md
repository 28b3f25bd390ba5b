# Two damaged copies of a note turned into defaults

Found as new. Severity S1. Mended.

**Found by.** A review of the design.

**How it showed.** An install forgot the keys that had been retired, and its choice of parts.

**Cause.** The reader could not tell a damaged note from an absent one.

**Fix.** It says present, absent or unknown. An unknown choice must be named again, and unknown reservations keep every object. Both that choice and an unknown note of channels end `update` with 5.

**Test.** `a_damaged_choice_is_asked_for_again_and_does_not_become_all_parts` and `a_damaged_profile_or_earlier_note_of_channels_and_keys_admits_nothing`.

**Cost.** Such an install no longer mends itself.

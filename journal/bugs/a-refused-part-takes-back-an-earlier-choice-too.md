# A refused choice of parts took back the one before it too

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player added `fr` and stopped its download. A run that added `hd` too lacked room. The next update ended without `fr`.

**Cause.** Only the oldest choice was noted while the game was unchanged.

**Fix.** All are noted. A refusal takes back the last, and a cancel all.

**Test.** `a_refusal_takes_back_one_choice_and_a_cancel_the_rest`.

**Cost.** None.

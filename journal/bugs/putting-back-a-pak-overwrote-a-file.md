# Putting back a staged pak overwrote a file that the player had just put there

Found as F8. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** The model test found it. After an update was cut short, the next release saw an absent path, hashed the staged pak for minutes, and renamed
it over whatever had come meanwhile.

**Cause.** The rename replaced.

**Fix.** No rename into the game replaces anything.

**Test.** `a_file_that_appears_while_a_staged_one_is_being_put_back_is_set_aside` in `crates/update/src/install/tests/meddling.rs`.

**Cost.** None.

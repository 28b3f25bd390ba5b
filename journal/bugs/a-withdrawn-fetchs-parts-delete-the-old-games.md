# The parts of a withdrawn fetch deleted a part of the old game

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player with `en,hd` fetched the next release with `--parts en`. Its update met a withdrawal. After the rollback, a plain update deleted `hd`.

**Cause.** The update made the fetch's parts the install's, but noted what they replaced only for parts that differed from the fetch's.

**Fix.** Every change of the choice is noted, and a withdrawal takes back a fetch's too.

**Test.** `the_parts_of_a_withdrawn_fetch_take_nothing_from_the_old_game`.

**Cost.** None.

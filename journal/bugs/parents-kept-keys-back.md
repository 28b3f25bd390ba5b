# Two parents could keep every key from a player

Found as J4. Severity S2. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** Two parents brought the stamps and tag pages of an origin that no honest neighbour followed, and none of its keys. A bad block had not failed after 40 intervals.

**Cause.** Neighbours repeat only the keys of the chain that they follow, and parents were replaced for missing stamps or pages, but never for missing keys.

**Fix.** A stamp shows that the key before its own is out. If that key has not come after two round trips, that counts against the chain's suppliers as a missing page does, and the peer seals again.

**Test.** `nor_those_of_an_origin_that_no_neighbour_follows` in `crates/protocol/tests/rules/withheld_keys.rs`.

**Cost.** None.

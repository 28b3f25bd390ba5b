# An unbanned key that forged again was never banned

Found as new. Severity S1. Mended.

**Found by.** The independent test of suspected bugs.

**How it showed.** After its first proof had lapsed, the key was expelled anew, and its account kept getting tickets.

**Cause.** The rules remembered the key, and not the proof.

**Fix.** They remember each key with its proof's date, and a new proof has a later one.

**Test.** `only_a_new_proof_undoes_an_unban` in `crates/service/src/records/rules.rs`.

**Cost.** The service reads each of the origin's proofs once after a start.

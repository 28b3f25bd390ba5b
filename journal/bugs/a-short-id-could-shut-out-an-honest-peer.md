# A short id could shut out an honest peer

Found as B86. Severity S2. Mended.

**Found by.** A review of the promises against the brief.

**How it showed.** By argument, and in a test with two keys that a search had found. An origin listed 64 or more culprits at once by [ids of eight bytes](../short-ids.md), and peers suspended every key that had one.
The chance of hitting an honest key was under 1 in 20 million launches, but the brief says never.

**Cause.** Eight bytes do not name one key.

**Fix.** Short ids are gone from the logs, the messages and the checkers. Only a proof, or an origin's signature on a whole key, shuts a peer out.
A page of short ids on a disk is passed over. An origin lists again, by their keys, all culprits whose proofs it holds and no log names.

**Test.** `a_crowd_is_listed_by_whole_keys` in `crates/protocol/tests/rules/crowds.rs`, and `an_earlier_programs_page_of_short_ids_hides_no_later_memo`.

**Cost.** A culprit in a crowd takes 32 bytes on every line and disk, and not about 9.

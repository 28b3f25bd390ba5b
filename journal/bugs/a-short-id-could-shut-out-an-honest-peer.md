# A short id could shut out an honest peer

Found as B86. Severity S2. Mended.

**Found by.** A review of the promises against the brief.

**How it showed.** By argument, and in a test with two keys that a search had found. An origin listed 64 or more culprits at once by [ids of eight bytes](../short-ids.md), and peers suspended every key that had one.
The chance of hitting an honest key was under 1 in 20 million launches, but the brief says never.

**Cause.** Eight bytes do not name one key.

**Fix.** Short ids are gone from the logs, the messages and the checkers. Only a proof, or an origin's signature on a whole key, shuts a peer out.
A page of short ids on a disk is passed over. An origin lists again, by their keys, all culprits whose proofs it holds and no log names.

**Test.** `a_crowd_is_listed_by_whole_keys` in `crates/protocol/tests/rules/crowds.rs`, and `an_earlier_programs_page_of_short_ids_hides_no_later_memo`.

**Cost.** A culprit in a crowd takes 32 bytes on every line and disk, and not about 9. So the spare room for a full disk holds nearly 4,000, and not 12,500.
The table has the slowest expulsion in `mass-conviction`, in key intervals, from one simulated run each.

| culprits in one second | short ids | whole keys | and pages that are fetched without a queue |
| --- | --- | --- | --- |
| 12,500 | 0.41 | 0.65 | 0.59 |
| 48,000 | 0.70 | **2.40** | 1.79 |

In the middle column, pages waited on the slowest players' own downlinks, seemed late, and were fetched again: 640 for 376. `a_slow_downlink_is_sent_each_page_of_a_long_log_about_once` tests the mend.
That scenario leaves out the wait for a key, and [a larger crowd is late](a-huge-crowd-of-culprits-is-expelled-late.md).

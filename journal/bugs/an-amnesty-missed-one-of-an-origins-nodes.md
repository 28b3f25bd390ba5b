# An amnesty missed one of an origin's nodes

Found as new. Severity S1. Mended.

**Found by.** The independent test of a game's swarm.

**How it showed.** `amnesty` exited with 0, and an origin with several nodes went on turning the pardoned key away, in 5 of 15 tries. It also signed that key into a new log.

**Cause.** Each node learned what was void by listing the shared folder, where another might have deleted the file already.

**Fix.** A node keeps the date of each of its proofs in memory, and voids by that.

**Test.** `an_amnesty_voids_a_proof_whose_file_another_node_has_deleted` in `crates/runtime/src/driver/proofs/tests.rs`.

**Cost.** About 60 bytes of memory for each proof. A review no longer reads any file.

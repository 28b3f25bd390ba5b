# On a full disk, the news of one culprit ended origins, seeders and players that had saved

Found as J7, H8. Severity S2. Mended.

**Found by.** The independent reviews of checks, proofs and expulsion; and of the whole cluster under faults.

**How it showed.** Each exited with code 8, and again at every restart. An independent check also saw a player exit with 1 after `saved`, over a failed sync of
`file.json`.

**Cause.** Any failure to write a proof, a log entry, a ticket or the record of ownership ended the peer.

**Fix.** It warns instead. Proofs and entries wait in memory and are tried again each second, and what a failed write left in a journal is written over. An
origin still lists nobody whose proof is not synced.

**Test.** `an_origin_with_no_room_for_a_proof_goes_on_and_lists_nobody` in `crates/cli/tests/commands/kept_proofs.rs`, and
`a_proof_that_the_disk_refuses_is_handed_out_but_declared_only_after_a_later_try` in `crates/runtime/src/driver/proofs/tests.rs`.

**Cost.** Up to 16,384 proofs in memory, at a player too, while its disk is full.

**Independent check.** The change was read, and its tests of the commands fail on the unmended program. Nothing more was found.

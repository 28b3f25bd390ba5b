# One neighbour could make players fetch every proof, ahead of those that they owed

Found as J5. Severity S2. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** One ticket asked a player for 12,500 listed proofs. A culprit that then called was let in before its proof came, and the request
spread from player to player.

**Cause.** Each name was wanted as urgently as our own, in one queue. Those that waited for `T/2` were asked of all neighbours, who did the same.

**Fix.** A player hurries for 32 of its neighbours' proofs at a time, and they take turns (`justice/proofs/proxy_fetches.rs`). Calling again buys no more. A name
also takes only one place in a link's queue.

**Test.** `a_callers_proof_does_not_wait_for_all_those_that_neighbours_have_asked_for` and
`a_request_for_every_proof_goes_no_further_than_the_neighbour_that_it_was_made_of` in `crates/protocol/tests/rules/owed_proofs.rs`.

**Cost.** Behind 32 requests for proofs that are lost, another neighbour's request waits for `T/4` to `T`.

**Independent check.** The three tests that first showed the bug pass. A variant broke the fix: while no holder was in reach, each hurried proof lost its place but stayed wanted,
so after a partition of 20 intervals thousands stood ahead of a caller's. Now only 32 stay wanted, and the others wait for another turn:
`requests_that_piled_up_during_a_partition_do_not_hold_up_a_callers_proof`.
A second reading found no way for that to drop a proof that the player wants on its own account.

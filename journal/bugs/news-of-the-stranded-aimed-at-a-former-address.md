# News of a stranded peer aimed dials at a third party, and nobody paid

Found as new. Severity S3. Mended.

**Found by.** An independent tester of stranded peers, on real processes.

**How it showed.** A player had met a seeder, which then left. A caller named that key in `Stranded` twice an interval. In 30 s it sent about 10 KB, and the player sent the seeder's former address 420 KB, in 5 runs of 7. The limit is three times.

**Cause.** The book kept the address that the player had seen, but owed it a call all the same, and only dials to gossip were charged. A name that an origin handed on did the same, though its reporter had paid for another address.

**Fix.** Whoever asks for a call to an address that is not its own gossip is charged for it in advance, and no call is owed if it cannot pay (`insert_stranded` in `crates/protocol/src/mesh/book.rs`).
A call that was paid for at an origin goes only to the address that was paid for.

**Test.** `whoever_says_that_a_former_neighbour_is_stranded_pays_for_the_calls` and `a_call_that_was_paid_for_at_an_origin_goes_to_no_other_address` in `crates/protocol/tests/rules/address_book.rs`.

**Cost.** Such a charge is not given back when the call is answered, so each further call to the same network waits for 3 KB more from the neighbour that asks.

**Independent check.** On real processes the first case was run again, and the former address got 0.1 times the caller's bytes (3 runs of 3). Names that an origin hands on were only read, not tried.

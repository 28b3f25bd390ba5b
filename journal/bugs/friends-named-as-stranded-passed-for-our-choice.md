# Friends that a caller named as stranded passed for our own choice

Found as new. Severity S3. Mended.

**Found by.** An independent tester of stranded peers, by reading. A developer then showed it in a test.

**How it showed.** A caller named 24 friends in one `Stranded`. The player linked to them, took itself to have neighbours enough of its own choosing, and did not dial an honest player that an origin named next.

**Cause.** A link that was dialled as stranded did not count as chosen. But the same entries could be drawn for an ordinary dial, and that link did.

**Fix.** The book marks an entry that only `Stranded` has named, and a link to it is not chosen. The mark goes when somebody names the peer in `Peers`, or once we have met it: it is then like any former caller.

**Test.** `friends_that_a_neighbour_names_unasked_do_not_pass_for_our_own_choice` in `crates/protocol/tests/rules/address_book.rs`.

**Cost.** A few more dials in a small swarm that has stranded peers.

**Independent check.** A second developer read the fix and undid it, and the test then failed. By reading, the mark goes whoever names the peer in `Peers`, the same caller included,
so such friends are then like any that a neighbour gives when asked. That was not run.

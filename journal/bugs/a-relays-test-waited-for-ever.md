# A test of a relay's client waited for ever

Found as new. Severity S3. Mended.

**Found by.** A run of all the tests.

**How it showed.** `no_mutated_answer_or_frame_makes_a_relays_client_panic` hung once. One false relay waited for its client, while the player's requests filled its socket unread.

**Cause.** The false relay made one offer, to whoever sent it the first datagram. The test takes 2,000 ports, so that was probably an earlier player whose relay had had the same port. The hang was not repeated.

**Fix.** It answers every sender, and again after 5 s, until the client comes.

**Test.** The same one, with the same mutations.

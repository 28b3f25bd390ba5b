# An expelled key kept a connection to a relay that it already had

Found as K19g. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** It was found by reading.

**Cause.** The relay asked whether a key was allowed only when it connected.

**Fix.** It asks again whenever it reads from the client or writes to it.

**Test.** `a_key_that_is_expelled_loses_the_seat_that_it_had` in `crates/net/tests/links/relays/requests.rs`.

**Cost.** A look-up for each frame.

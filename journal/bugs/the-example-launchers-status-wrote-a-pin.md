# The Rust example's `status` wrote a pin

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients, as a lead.

**How it showed.** `live_game status` made the game's folder, and pinned the key there. Promise H7 says that `status` writes nothing.

**Cause.** The example read its manifest as an update does. The command and the C library did not.

**Fix.** It calls `load_manifest_for_status`, to which the documentation of `status` now points.

**Test.** `the_rust_example_asks_for_the_status_and_writes_nothing`, which was seen to fail without the fix.

**Cost.** None.

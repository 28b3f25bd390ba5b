# Every command from a launcher made a peer forget its uplink's speed

Found as new. Severity S3. Mended.

**Found by.** An independent test of the transport, by reading.

**How it showed.** In a test of the transport with a limit of 20 Mbit/s on a line of 5, the estimate went back to 20.

**Cause.** The driver passes on all its wishes at each command, and a limit that is set is also the first guess.

**Fix.** `Network::set_limits` passes over a limit that has not changed.

**Test.** `the_same_limits_again_keep_what_is_known_of_a_slower_uplink`, which was seen to fail without the fix.

**Cost.** None.

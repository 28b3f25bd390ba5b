# The weekly commands fail after a new key

Found as new. Severity S3. Mended.

**Found by.** An independent test of a studio's work.

**How it showed.** The first release of a new key had no `publisher.key` in its folder, so the guide's `promote` and the next `release --keys` exited with 4.

**Cause.** A key that `--publisher-key` gave was never written.

**Fix.** It is written if the folder of `--keys` has a `publisher.key` too. A studio that keeps its key elsewhere still gets no copy.

**Test.** `a_new_channel_takes_the_handovers_and_the_renewal_key_of_those_beside_it`.

**Cost.** None.

# A pause in a handshake puts off the next dial to an origin

Found as new. Severity S3. Open.

**Family.** Late expulsions after an outage.

**Found by.** A developer, in [a sweep of stress launches](../ten-thousand-launches.md).

**Promises.** 4c.

**How it showed.** In 90005903 the only go-between woke from a pause of 20 s. It took 3.9 s to link to its origin, which so expelled two polluters after 2.8 key intervals.

**Cause.** Its dials from before the pause had been answered meanwhile. It took the pause for the length of those handshakes, and so waited seconds for a hello on a link that the origin had long given up.

**Fix.** None yet. `Dialler::got_through` should leave out a handshake during which the node's own timer was late by an interval.

**Test.** The expected failure below, in `crates/protocol/tests/rules/dialling.rs`.

**Cost.** None.

**Still open.** A peer that is paused in the middle of a call to an origin can wait up to 6.2 s after it wakes before it calls again. With a key interval of about 3 s or less, that can make an expulsion late.
The expected failure is `a_handshake_that_waited_out_our_pause_does_not_put_off_the_next_dial`.

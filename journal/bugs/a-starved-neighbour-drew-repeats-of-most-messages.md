# A starved neighbour drew repeats of most messages

Found as new. Severity S3. Mended.

**Found by.** Counting a peer's sends by cause, on full cores.

**Promises.** None.

**How it showed.** A neighbour that got a core every 200 ms was sent 306 packets for 100 messages, with none lost. A second timeout in a row also had the sender doubt its outside address, and register again.

**Cause.** The timeout allowed only 25 ms for the other end's loop. Acknowledgements say how long they have waited, and that was taken off the round trip and then forgotten.
A sender that lost its core between reading and sending also judged losses by the later time, with the acknowledgements still in its socket.

**Fix.** The timeout adds twice the longest excess that the neighbour has lately reported, and at most 2 s. Losses are judged as of the last read.

**Test.** `a_neighbour_that_gets_a_core_every_200_ms_is_sent_nothing_twice` in `crates/net/src/channel/tests.rs`, and `an_acknowledgement_takes_one_pump_and_a_loss_waits_for_a_read` in `crates/net/src/pacer/tests.rs`.

**Cost.** After a neighbour's pause, a lost message that no other follows is repeated up to 2 s later on that link. That halves with every 17 acknowledgements.

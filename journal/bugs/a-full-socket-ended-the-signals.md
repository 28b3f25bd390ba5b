# A socket that was once full ended the signals for good

Found as T5. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** After its uplink had stalled for two seconds, an origin registered nobody and served nobody by TCP.

**Cause.** The task that reads all signals waited for room in the socket. The socket keeps one waker, and the pacer's next send replaced it.

**Fix.** A signal waits 20 ms at most, and is then lost like any datagram.

**Test.** `signals_are_read_again_after_the_socket_was_full` in `crates/net/tests/links/faults.rs`.

**Cost.** None.

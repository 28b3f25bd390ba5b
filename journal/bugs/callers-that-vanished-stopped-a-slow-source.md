# A stranger that finished handshakes and vanished took all of a slow source's uplink

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the core.

**How it showed.** One address with no ticket finished a handshake, dropped its socket, and called again. The only player of an origin of 1.5 Mbit/s
fell from 10.7 blocks a second to none.

**Cause.** Each call drew about 5.6 KB, and [callers' share](a-redialler-stopped-a-slow-source.md) was charged only for the 2.7 KB of the handshake.
The greeting, its repeats and the goodbye were charged to nobody.

**Fix.** A caller that is silent 1.5 s after its handshake, or whose link ends with nothing acknowledged, is charged like one that never finishes it.

**Test.** `a_caller_that_vanishes_after_its_handshake_is_charged_for_the_repeats`, which fails without the fix. Under the
tester's script the player now keeps 6.4 blocks a second.

**Cost.** While a source has blocks to send, honest callers whose links die at once use up the callers' share three times as fast.

**Independent check.** An independent tester reran the case, and four variants in which callers ping before they vanish. The player kept 6.3 to 10.2
of its 10.7 blocks a second, and 30 honest newcomers with 15% loss linked and finished about as soon as before.

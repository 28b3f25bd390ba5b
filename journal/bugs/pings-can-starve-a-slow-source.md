# A stranger's pings could fill a slow source's uplink with acknowledgements

Found as new. Severity S2. Mended.

**Found by.** An independent tester, while trying to break [the limit on callers](a-redialler-stopped-a-slow-source.md).

**How it showed.** A stranger with no ticket sent 1 Mbit/s of pings, on eight paths, to an origin with an uplink of 1.5 Mbit/s. Its player fell from 10.5 blocks a second to 0.1.

**Cause.** QUIC's own packets go ahead of all blocks, and only handshakes had a limit. The channel's pings, challenges and requests for an echo were likewise all answered, until
128 KiB of them had ended the link, and a stranger could then call again.

**Fix.** Nothing is closed, so calling again gains nothing: we just answer less. All that QUIC sends on a connection has an allowance, also during its handshake and after its close (`vendor/`, patch 23).
A handshake that drew repeats is charged for them, even if it then finishes. In the channel, a packet that is short and ends no frame gets a prompt answer only once a second, or once for each packet
that is long or ends a frame.

**Test.** `a_caller_that_pings_without_end_gets_few_answers` in `crates/net/tests/links/quic.rs`, and `short_packets_that_end_no_frame_get_few_answers_and_a_frame_its_own_at_once` in
`crates/net/src/channel/tests.rs`. Both were run without the fix, and failed. The first replaces an expected failure that asked for the link to be closed. The tests that open many paths now lift the
allowance, so that they still reach the code that they attack. With the allowance, a second path opens at once, a third after 4 s, and eight did not open in 40 s. So the first test lifts it while its eight
paths open and restores it for the pings, and `tools/siege` pings only one path.

**Cost.** One more patch to carry. After a run of lost acknowledgements on an idle link, the next may wait half a second. The first attempt kept QUIC from following a link that changed its port four times
in a row, so what a link carries now earns it more.

**Independent check.** An independent tester looked for what the allowances cost honest links, with round trips of up to 2 s, up to 20% loss, and a
port that changed every second. Links opened and downloads ended about as soon as before, and no link was lost. The flood of pings itself was not
rerun.

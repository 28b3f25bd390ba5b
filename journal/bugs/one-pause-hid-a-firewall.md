# One short pause hid a firewall for half a minute

Found as new. Severity S3. Mended.

**Found by.** Repeated runs of the tests with threads held up at random. Two tests of blocked UDP failed.

**How it showed.** A player whose UDP was blocked reported `no_peers`, and the true reason only after its next probe, 30 s later.

**Cause.** [A busy player must not blame UDP](a-starved-player-never-emptied-its-socket.md), and a single timer that was 250 ms late counted as busy. A handshake has 2.5 s.

**Fix.** The pauses are added up, and count once they pass 1 s.

**Test.** `one_short_pause_does_not_hide_a_firewall` in `crates/net/tests/links/probes.rs`.

**Cost.** None.

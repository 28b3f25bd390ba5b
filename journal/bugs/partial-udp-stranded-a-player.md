# A player whose network passed only some UDP never tried TCP

Found as T10, K10. Severity S2. Mended.

**Found by.** The independent reviews of the transport; and of what the documents admitted.

**How it showed.** With QUIC's handshakes dropped, or long packets, or everything but QUIC, a player had saved nothing after 75 s.

**Cause.** TCP was tried only when no signal was answered. Even then iroh sent the dial by any UDP path that it remembered, or moved the link there.

**Fix.** A source is dialled by TCP alone if it answers there just after two handshakes have timed out, or just after a link on which nothing was acknowledged. A source that has been turning callers away says so, and it then takes eight failures. Patch 20 keeps a connection on the path that was dialled.

**Test.** Four firewalls in `crates/net/tests/links/firewalls.rs`, such as `a_player_turns_to_tcp_if_only_handshakes_pass`.

**Cost.** A peer with no direct link opens one TCP connection after each dial that times out. The answer to `GET /key` may have one more header.

**Independent check.** It found that [a relayed call ended such a link](a-relayed-call-ended-a-link-by-tcp.md), which is mended. A needless move to TCP on a starved machine was only read for: it needs an answer by TCP just after the failure, and costs speed alone.

# A lawful answer from the router aborted a player that maps a port

Found as A3. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** A PCP answer with an option ended the process, at every start.

**Cause.** `portmapper` checked for at least 36 bytes, and then expected exactly 36.

**Fix.** Patch 21 reads just those bytes, so the player gets its port.

**Test.** `an_answer_with_an_option_gives_a_port` in `crates/net/tests/links/mapping/pcp.rs`.

**Cost.** We carry copies of two more libraries.

**Independent check.** With the patched libraries, four players behind symmetric NATs got ports from a real `miniupnpd`, once by PCP and once by UPnP. They then traded 39% and 32% of their blocks.

# An origin lost a player's question

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients.

**How it showed.** Up to 2% of the updates that had nothing to fetch were told that no origin answers, beside a healthy one.

**Cause.** At an origin a seal skips the queue of inputs, but the news of its link waits there. A seal that came right behind its handshake found no link, and was dropped.

**Fix.** An urgent message waits for its link's opening, as it did for its hello.

**Test.** `a_strangers_seal_does_not_overtake_its_link`.

**Cost.** None.

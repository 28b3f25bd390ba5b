# Blocks that took over five seconds each were all thrown away, and slower senders were banned

Found as L5. Severity S2. Mended.

**Found by.** The independent review of liveness.

**How it showed.** From an origin at 0.35 Mbit/s a player kept none of its blocks. Honest players at 0.08 Mbit/s banned each other as stalled.

**Cause.** The cancellation closed the generation for being empty, so the block that was on its way found no slot. A sender that needed over 21 s for
that block seemed not to answer the cancellation.

**Fix.** A late block opens its generation again. A sender that owes no more than can have begun to leave has the time that a block takes at 16
kbit/s, and the two links that have owed longest are not closed as idle. Having the transport report parts of blocks would prove no more, since an
attacker can drip bytes too.

**Test.** All three in `crates/protocol/tests/rules/slow_senders.rs`.

**Cost.** A neighbour that sits on one or two cancelled blocks keeps its link for 131 s longer, with blocks of 256 KiB. Those blocks keep
their room meanwhile.

**Independent check.** The longer wait let attackers [hold all the room for requests](sitters-passed-for-slow.md) for nine minutes, so it now has a limit.

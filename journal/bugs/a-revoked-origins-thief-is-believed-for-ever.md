# A revoked origin's thief is believed for ever

Found as K11. Severity S1. Open.

**Family.** Withdrawals and stolen keys.

**Found by.** The independent test of the known and suspected bugs.

**Promises.** 8a.

**How it showed.** With `init`'s defaults, a new player who reached only the thief of a revoked origin's key installed a withdrawn release a year later.

**Cause.** The thief replays what was true before the theft, which [no design can end](an-origins-key-cannot-be-revoked.md). Only a channel's expiry bounds it, and a store's channels never expire by default. A default expiry would strand the players of a studio that has gone quiet, and a renewal key on the origins would be stolen with them. No fix has been tried yet. The likeliest is that an old ledger needs a read of the owner's own HTTPS address beside an origin's stamp.

**Still open.** Unless a game's channels expire, a player who reaches only the thief of a revoked origin's key believes it without end, and may install a withdrawn release. `init --valid` bounds that. The expected failure is `a_revoked_origins_thief_confirms_nothing_long_afterwards`.

# An amnesty left the bans that its proofs had caused

Found as new. Severity S1. Mended.

**Found by.** [A check of the features together](../checking-the-features-together.md).

**How it showed.** After `amnesty` no peer held a key to be expelled, but `serve` still refused its account a ticket. So framed players stayed out. The dashboard still listed the key, and if it forged again after an `unban`, nobody banned it.

**Cause.** The service noted which keys it had acted on, but not their proofs' dates, and never looked at amnesties.

**Fix.** The rules keep each proof's date, and whether a ban is by hand. A server forgets the proofs that its ledger pardons, and with them any ban that has no other ground. The dashboard drops the rows of deleted proofs.

**Test.** `an_amnesty_ends_only_the_bans_that_rest_on_its_proofs`, and the end of `scripts/test-service bans`.

**Cost.** None.

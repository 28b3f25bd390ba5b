# With the origins down, `amend` and `unlock` read no mirror

Found as new. Severity S1. Mended.

**Found by.** [The check of the ledger's tests](../checking-the-ledgers-tests.md).

**How it showed.** Another machine had withdrawn a release, and only a mirror had that. With `--origins-down`, `amend` signed a ledger without the withdrawal, and `unlock` gave out the key. An amendment that only the mirror had was left out likewise.

**Cause.** The one routine reads the studio's folders and the origins. The reading of mirrors went with the code that it replaced.

**Fix.** With `--origins-down`, what lies on the release's mirrors is folded in as any other copy is. They are asked at once, with one try each, and one that is down is named and passed over. A game in a store needs none of this.

**Test.** `with_the_origins_down_a_withdrawal_on_a_mirror_stops_an_amendment_and_an_unlock` and `with_the_origins_down_an_amendment_builds_on_the_mirrors` in `crates/cli/tests/commands/studio_outages.rs`.

**Cost.** A mirror that hangs holds those commands up for one timeout.

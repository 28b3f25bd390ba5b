# Two neighbours could keep a player from its last blocks for ever

Found as L2. Severity S2. Mended.

**Found by.** The independent review of liveness.

**How it showed.** Beside an idle origin, a player stayed three blocks short for as long as two attackers liked, and neither was banned.

**Cause.** The last blocks went to whoever seemed quickest and had a clean record. A refusal after "not serving" left no mark, and a new link had
none.

**Fix.** Requests that come to nothing are counted, however they end and at any stage of the download, and each useful block takes one off. Past
eight, neighbours are asked in turn, new links last, and nobody overtakes. A holder that waits for its turn is not closed as idle.

**Test.** `colluders_cannot_pass_the_last_blocks_to_each_other_by_ceasing_to_serve` and `..._by_calling_again` in
`crates/protocol/tests/rules/turns.rs`.

**Cost.** While it goes by turns, a slow neighbour can hold up the end of a download. Each hostile link still gets its turns, of 5 s and four round
trips if it sends nothing.

**Independent check.** Up to twenty such colluders stranded nobody in [twelve simulated launches](polluters-take-turns-at-a-refetch.md).

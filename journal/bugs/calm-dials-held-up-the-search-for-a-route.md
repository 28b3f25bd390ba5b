# Earlier dials held up the search for a route

Found as B90. Severity S2. Mended.

**Found by.** A developer, in pinned launch 267.

**How it showed.** A restarted player among colluders expelled a polluter late.

**Cause.** It had spent its burst of twelve dials. A search has a smaller burst, so that debt stopped it for 0.85 key intervals.

**Fix.** A peer that becomes cut off is forgiven the debt.

**Test.** `a_burst_of_calm_dials_does_not_hold_up_the_search_for_a_route` in `crates/protocol/tests/rules/dialling.rs`.

**Cost.** Up to a dozen more dials each time that a peer loses its route.

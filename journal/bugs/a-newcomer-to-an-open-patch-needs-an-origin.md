# A newcomer to an open patch gets nothing from a seeder while no origin is in reach

Found as new. Severity S2. Open.

**How it showed.** In an independent check, with every origin down, a newcomer that knew a running seeder waited until an origin came back. Promise 5c
asks only for a path to honest peers.

**Cause.** On an open patch only an origin gives tickets, and every other peer turns away a caller that has none.

**Fix.** None yet. A newcomer could sign a ticket for itself, which on an open patch proves no less. But tickets also rank callers and bound the
proofs that can be made, so such a ticket must rank last, and the format of proofs changes with it.

**Test.** `a_newcomer_to_an_open_patch_finishes_from_a_seeder_while_no_origin_is_in_reach` in `crates/cli/tests/commands/stalls.rs`.

**Cost.** None.

**Still open.** On an `--open` patch, a player who has never reached an origin gets nothing from seeders until one is back; a mirror still serves it.
Expected failure: `a_newcomer_to_an_open_patch_finishes_from_a_seeder_while_no_origin_is_in_reach`.

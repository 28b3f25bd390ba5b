# A public player's refusal kept a caller from a seeder's relay

Found as new. Severity S2. Mended.

**Found by.** An independent tester of stranded peers, by reading. A developer then showed it with real NATs.

**How it showed.** No origin answered. A peer behind a symmetric NAT called one behind a cone, and both were linked to a seeder and to a public player. The dial failed, though the seeder would have relayed.

**Cause.** The caller asks all its introducers, and follows the first permit. A player has no relay, and says `Busy` at once, while the seeder first waits for the callee's reply.

**Fix.** The caller ignores any permit from a player but `Punch` (`crates/net/src/nat/switchboard.rs`).

**Test.** `a_public_player_that_cannot_help_does_not_keep_a_caller_from_a_seeders_relay` in `crates/net/tests/links/nat.rs`.

**Cost.** If there is no seeder, such a dial fails after 3 s, and not at once.

**Independent check.** On real processes with no origin, a seeder and a public player, two peers linked within 1.3 s behind every pairing of cone and symmetric NATs (6 runs of 6). The programs from before the fix linked too (5 of 5, once after 4.9 s), so this shows only that the fix did no harm.
A second developer read the fix and undid it, and the test then failed.

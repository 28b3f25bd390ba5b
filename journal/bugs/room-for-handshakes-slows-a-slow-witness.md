# The room for handshakes makes expulsions late among slow players

Found as B92. Severity S2. Open.

**Found by.** A developer, in `sim scenarios/slow-last.toml --engine messages --until 40`.

**How it showed.** The slowest expulsion takes 3.09, 3.72 and 2.92 key intervals on seeds 1 to 3. At `fea3be8c` it took under two.

**Cause.** [The share of a full line for handshakes](a-full-slow-uplink-begins-no-handshake.md), where players have it. A witness then needs up to 8 s from its verdict to a proof, probably since further links fill its uplink of 0.4 Mbit/s.

**Fix.** None yet. With the share kept to the answers of origins and seeders, those seeds take 1.56, 2.27 and 1.75. That turns two tests red, as does taking the share out, so it waits for their mends.

- Pinned launch 236 is late under one or two salts of 16, with the share or without. Its witness has no keys, and spends its audits on the same few liars for 1.7 intervals.
- `a_starved_origin_falls_behind_and_the_launch_recovers` finds its starved launch on seed 3 too quick, at 22.2 s.

In that trial, `HandshakeRoom::begin` gave its turn only to the answer of a source to an address that it had not lately answered. Its callers are `crates/net/src/link/answering.rs` and `lab/sim/src/net/connect.rs`.

**Test.** The expected failure below, in `lab/sim/tests/full_lines.rs`.

**Cost.** None.

**Still open.** In the simulated `slow-last`, where 400 players have uplinks of 0.4 Mbit/s and 300 polluters strike within seconds, expulsion takes up to 3.7 key intervals. That is worse than before a full line kept room for handshakes.
The expected failure is `slow_players_in_a_large_swarm_get_their_evidence_out_in_time`.

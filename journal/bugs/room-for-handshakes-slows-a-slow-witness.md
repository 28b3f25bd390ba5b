# The room for handshakes made expulsions late among slow players

Found as B92. Severity S2. Mended.

**Found by.** A developer, in `sim scenarios/slow-last.toml --engine messages --until 40`.

**How it showed.** The slowest expulsion took 3.09, 3.72 and 2.92 key intervals on seeds 1 to 3. At `fea3be8c` it took under two.

**Cause.** Players had [the share of a full line for handshakes](a-full-slow-uplink-begins-no-handshake.md) too. A witness with an uplink of 0.4 Mbit/s then needed up to 8 s from its verdict to a proof.

**Fix.** Only the answers of origins and seeders have that share. Those seeds then took 1.56, 2.27 and 1.75, and pinned launch 236 turned red. Both had older causes, which are mended with it:
[a crowd held up the seeders' pages](a-crowd-at-an-origin-held-up-its-seeders-pages.md), and [audits went to the same few liars](lying-seeders-used-up-the-audits.md). [Another page](../seeders-before-crowds.md) has the runs.

**Test.** `slow_players_in_a_large_swarm_get_their_evidence_out_in_time` in `lab/sim/tests/full_lines.rs`.

**Cost.** A player whose uplink is full of control messages [begins no handshake](a-full-slow-uplink-begins-no-handshake.md), as at `fea3be8c`.

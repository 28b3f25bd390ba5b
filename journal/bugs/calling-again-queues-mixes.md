# One ticket that called again and again filled a source's queue of mixes without limit

Found as L3. Severity S2. Mended.

**Found by.** The independent review of liveness.

**How it showed.** With 45 handshakes a second from one attacker, an origin served a player nothing in 100 s.

**Cause.** A link that ended gave back its memory, but its mixes stayed with the workers. The rest that follows a `Cancel` belonged to the link, so
hanging up avoided it.

**Fix.** No link is mixed for while the workers have 64 mixes. Hanging up on mixed blocks earns the same rest as cancelling, and the rest is kept with
the key.

**Test.** `calling_again_does_not_queue_mixes_without_limit` in `crates/protocol/tests/rules/serving.rs`.

**Cost.** A peer that loses a link in mid-transfer waits `T/2` for blocks from that neighbour. The limit has not been measured on a real seeder with
2,000 links.

**Independent check.** `load-seeder` ran twice on this code and twice on the code from before the limit, with the seeder on two cores of a busy machine, where it keeps about 500 links. It sent
1.2 and 1.4 Gbit/s in the steady phase with the limit, and 1.9 and 1.0 without, so any cost is smaller than that noise. All four runs missed the tool's targets, which are for eight cores.

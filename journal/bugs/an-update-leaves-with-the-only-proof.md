# An update left with the only proof against a polluter

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** A lingering `update` convicted a polluter while its line to the origin was down for 3 s. Its linger ended, it left at once, and the origin never heard. A `get` stayed.

**Cause.** The updater ended its peer with `stop`, as a user does, and a stop skips the stay as a witness. It did so after the save, between parts, when its plan changed and at a change of release.
A spent budget for uploads had the same effect, since the stay was counted from the save.

**Fix.** A peer has one way to end, in `crates/runtime/src/driver/leaving.rs`. From the moment that its linger ends, its budget is spent or its owner calls `Controls::leave`, it stays for up to two key intervals while it is a witness.
Only the user's stop, a failure of the peer itself or a withdrawal ends it sooner.

**Test.** `an_update_stays_past_its_linger_until_an_origin_has_its_proof` in `crates/cli/tests/commands/witnesses.rs`, and `a_witness_has_its_whole_stay_whenever_the_linger_ends`.

**Cost.** `saved` and `playable` come before the stay, but the exit can be two intervals later. An update runs one peer at a time, so the next part or release waits for a peer that is a witness.

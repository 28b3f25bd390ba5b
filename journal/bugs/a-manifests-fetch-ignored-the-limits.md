# The fetch of a manifest ignored the limits

Found as new. Severity S3. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** A manifest of 1 MB came at full speed under `--down-mbit 0.1`.

**Cause.** Only a peer had a throttle, and the manifest comes before the peer.

**Fix.** The fetch has one, which follows `set_limits`.

**Test.** `a_manifest_from_the_web_keeps_to_the_limit` in `crates/cli/tests/commands/web_faults.rs`.

**Cost.** Under a limit a large manifest takes longer. As before, `started` and `progress` come only after it, since they describe a peer and its patch.

**Independent check.** Under `--down-mbit 0.1` an independent tester's manifest took 17 s, where the limit asks 16. Lifting the limit and `stop` each took effect within a
second.

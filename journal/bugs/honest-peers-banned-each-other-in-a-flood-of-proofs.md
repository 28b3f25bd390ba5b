# In a flood of throwaway proofs, honest peers banned each other

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes, on real processes.

**How it showed.** On an open patch that was handed 100,000 proofs against throwaway keys, honest peers banned each other as useless for 4 s and then 8 s, 5 and 9 times in two runs. The origin banned both its seeders.

**Cause.** [A fix](proofs-filled-disks-on-an-open-patch.md) had made peers name such culprits, though they hold only the newest 1,024 proofs. A request that came after the proof had been pushed out got no answer, like one
for an invented name. And a peer that names a culprit and then stays silent is banned.

**Fix.** A request for a culprit that we have named and since forgotten is answered with `LackProofs`. So is one whose proof is pushed out while it waits to be sent. Names are remembered for 64 intervals at least.
The tester's script then showed no ban, in one run of a debug build on a busy machine.

Since then a peer keeps the proof of every culprit that it names, for 256 intervals at least, and so answers with the proof itself.

**Test.** `a_flood_does_not_make_us_forget_one_that_we_have_named` in `crates/protocol/tests/rules/late_culprits.rs`.

**Cost.** None now.

**Independent check.** The same flood of 100,000 proofs was run twice more on real processes. No honest peer banned another, and all four players that came during or after it saved.

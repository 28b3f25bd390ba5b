# An origin went on handing out a rotten proof over HTTP

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** One bit of a proof's file was flipped at a running origin. `/proofs/KEY.proof` answered with those bytes for all of the 20 intervals that were watched, and they convicted nobody.

**Cause.** The route sent the file unchecked. Neighbours are served from memory, so nothing read the file before the next start.

**Fix.** The route verifies the proof, and answers 404 for one that does not hold. An origin or a seeder reads one of its proofs again each second. It writes a rotten one anew from memory, or else fetches it again.

**Test.** `a_proof_that_rots_is_never_handed_out` in `crates/cli/tests/commands/dashboard.rs`, and `a_source_writes_a_proof_again_when_its_file_rots_or_else_says_that_it_is_lost` in `crates/runtime/src/driver/proofs/tests.rs`.

**Cost.** One small read and one verification a second at a source. With 12,500 culprits a round takes three and a half hours, and a rotten proof is missing from the route until then.

**Independent check.** A proof that was damaged or deleted at a real origin, also after a restart, was never served wrong and was back within four seconds, 12 times of 12. But if the whole
`evidence` folder is moved away, the origin does not make it again, writes no later proof, and after a restart links to the later culprit (3 runs of 3, one of them from
before the fix).

# The Rust example launcher ignored a statement beside its manifest

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients, by reading.

**How it showed.** The example, and the crate's first page, read the manifest alone. A launcher copied from them would hear of a withdrawal only from
peers and mirrors.

**Cause.** They were older than statements.

**Fix.** Both use `load_manifest`.

**Test.** The test of the Rust launcher in `crates/cli/tests/commands/embedding.rs` now withdraws the patch while no peer runs.

**Cost.** None.

# `publish` signed a mix of two versions

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A file was overwritten in place while `publish` hashed it. It exited with 0, and had signed a file that never existed, which no
origin could serve.

**Cause.** It noticed only a change of length. `release` had been given a second pass, and `publish` had not.

**Fix.** It reads the patch twice, and writes nothing unless both passes agree.

**Test.** `a_patch_that_is_overwritten_while_it_is_read_is_not_signed` in `crates/cli/tests/commands/bad_input.rs`.

**Cost.** `publish` does twice the reading and hashing.

**Independent check.** The first tester's script passes. A second tester published a file and its folder while the file was rewritten without a pause,
and all 8 tries were refused; with pauses, each of 14 manifests that were examined was of one whole version.

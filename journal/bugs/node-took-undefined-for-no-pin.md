# In Node, an undefined `publisher` meant no pin

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** A launcher whose key was undefined trusted any manifest, and `linger_s: Infinity` meant 0.

**Cause.** Values went to C unchecked, where a null pointer or a zero has a meaning.

**Fix.** `publisher` must be a key or `null`. Numbers are checked, rounded up, and capped.

**Test.** `the_node_launcher_works_from_the_archive` in `crates/cli/tests/commands/embedding.rs`.

**Cost.** A launcher that wants no pin must say `publisher: null`.

# In Node, an option of the wrong type could crash the launcher or name another file

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, `path: 5` ended the launcher with SIGSEGV. A `Buffer` was read past its end, a zero cut a path short, and
`2n ** 64n` counted as 0.

**Cause.** Whatever was given went to C as a pointer, or was cut to 64 bits.

**Fix.** Texts must be well-formed strings with no zero, switches must be booleans, and large numbers are capped.

**Test.** `the_node_launcher_works_from_the_archive` in `crates/cli/tests/commands/embedding.rs`.

**Cost.** A launcher that gave 0 or 1 for a switch now gets a `TypeError`.

**Independent check.** Some two dozen wrong or extreme values for texts, switches and numbers each gave an error or a finished update, and none a crash.

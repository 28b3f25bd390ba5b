# An origin at port 0 was signed

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `publish` and `amend` took `HOST:0`, which nobody can call.

**Cause.** Any number of 16 bits passed.

**Fix.** The commands refuse it. Manifests that have one stay valid.

**Test.** `no_origin_is_given_port_zero` in `crates/cli/tests/commands/statements.rs`, which fails without the fix.

**Cost.** None.

**Independent check.** An independent tester tried `:0`, `:00`, `:+0` and an IPv6 address, across `publish`, `release`, `--add-origin` and
`--move-origin`. All were refused with 2.

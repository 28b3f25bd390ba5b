# After an upgrade, a list that mixed IPv4 and IPv6 origins was dropped or refused

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** An upgraded origin dropped a confirmed amendment of the older program, in silence, and came up on the port that it had left. With such a list in the manifest
itself, the servers exited with 3, and so did `withdraw`.

**Cause.** [The rule against such lists](an-ipv6-origin-beside-others-was-out-of-reach.md) was applied to reading, as well as to signing.

**Fix.** Only `publish`, `release` and `amend` apply it.

**Test.** `one_that_an_older_program_signed_holds_though_it_would_not_be_signed_now` in `crates/cli/tests/commands/amendments.rs`. It was run without the fix, and failed.

**Cost.** In such a launch the IPv6 origins are out of reach, as they were before the upgrade.

**Independent check.** The two first scripts pass, and such a launch could be withdrawn in either order of its origins. It can be amended only by
moving every origin to the family of the first.

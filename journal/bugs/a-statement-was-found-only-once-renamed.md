# An origin served on beside a withdrawal that had not been renamed

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With the origin down, `withdraw` said to start one with the statement's file beside its manifest. The operator did, the origin served, and a player installed the withdrawn release.
The file was named after the patch's id, since `withdraw` had been given a URL. Under the units, `release.manifest.statement` lay beside `patch.manifest`.

**Cause.** A server read only the file that has its own manifest's name, and neither the message nor the guides said so.

**Fix.** A server that starts also reads, beside a manifest on its disk, the three names that `withdraw` and `amend` write. Only what the publisher has signed for this patch counts.
The guides now give the name that running servers and players look for.

**Test.** `a_server_finds_one_under_each_name_that_withdraw_gives_it` in `crates/cli/tests/commands/withdrawals_beside.rs`. Without the fix the origin served.

**Cost.** None.

**Independent check.** An independent tester found that a withdrawal that was cut short was passed over under those names. A damaged one now stops the start with 3, as under
the manifest's own name, unless it does not parse and another manifest there has its name. `it_does_not_start_beside_one_that_is_cut_short_under_such_a_name` was run
without that, and failed.
An independent tester found a whole withdrawal heeded under the patch's id and under `patch.manifest`, with `--also` too, and another patch's ignored.
One that was cut short is passed over under those names, and a player saved the patch (2 of 2).
The first scripts pass. An origin started and served without a warning beside a cut withdrawal under such a name (2 of 2); a later change for that was
not run.
What broke there has since been mended.
An independent tester saw an origin refuse to start beside a withdrawal that was cut to any of 109 lengths, and start beside another patch's whole
one, or its cut one if that manifest is there too.

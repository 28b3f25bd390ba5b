# A running origin passed over a damaged withdrawal in silence

Found as new. Severity S1. Partly mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A withdrawal with one flipped bit was put beside a running origin's manifest. It went on serving, and logged nothing. At a start the same
file stops it.

**Cause.** The look that a server takes once a key interval dropped every error, and did not ask whether an unsigned statement [is a damaged
withdrawal](a-damaged-withdrawal-passes-for-another-patchs.md).

**Fix.** A file that is a damaged withdrawal of this very patch, and the same at two looks in a row, ends the server as it would at a start. Any other damaged
or unreadable file is logged once. A running server does not stop for those. One that does not parse may as well be an amendment that is being copied, and one
on the web is unsigned, so that a web server could end every origin of a sound launch.

**Test.** `a_running_origin_does_not_go_on_beside_one_with_a_flipped_bit` in `crates/cli/tests/commands/withdrawals_beside.rs`. It was run without the fix, and
failed.

**Cost.** None while the file is sound.

**Independent check.** An independent tester put a withdrawal with a flipped bit beside a running origin, which ended. Under `--also` only that
release ended, another patch's file did nothing, and an origin that already knew went on telling players.

**Still open.** A running server only logs a warning, and goes on serving, if a withdrawal beside its manifest is cut short or unreadable, or is damaged and on
the web. It cannot tell that from a failed upload of an amendment, which must not stop a launch. The expected failure is
`a_running_origin_does_not_go_on_beside_one_that_was_cut_short`.

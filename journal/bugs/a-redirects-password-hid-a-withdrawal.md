# After a redirect with a password of its own, a kept manifest missed the withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** `latest.manifest` redirected to a URL with its own password. An update was killed before its first change, the release was withdrawn, and
the origin and `latest.manifest` went down. The next run installed the release. A redirect's `?token=` was written to a note that any user could read.

**Cause.** [The note](a-kept-manifest-forgot-where-it-was-found.md) was plain text. So it left out a URL that it took for a secret, and did not take a token for one.

**Fix.** Every redirect's URL is kept, masked with a key that is derived from the given URL. That one is not written down, and whoever has it could have asked for the
redirect. A mode of 600 would not have done on exFAT, or for a folder that is copied.

**Test.** `it_does_so_with_the_redirects_own_password_which_is_not_written_down` and `nor_is_the_redirects_token_written_down` in
`crates/cli/tests/commands/withdrawals_beside.rs`. They were run without the fix, and failed.

**Cost.** The note has one more form, which an earlier program takes for no note. The old forms are still read. If the given URL is public, so is what the mask hides.

**Independent check.** None yet.
An independent tester tried four URLs with passwords and tokens: none was written down, and each withdrawal was heeded. The earlier programs' notes
were still read.

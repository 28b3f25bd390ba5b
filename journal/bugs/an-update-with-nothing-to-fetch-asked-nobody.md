# An update that had nothing left to fetch installed a withdrawn release

Found as new. Severity S1. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, a release was withdrawn, and its origin knew. An install that lacked none of its files was updated to it,
with exit code 0, from a copy of the manifest that had no statement beside it.

**Cause.** Statements come over links and from mirrors, and an update that needs no download starts no peer.

**Fix.** Before it changes the game to another release, an update that has received nothing in this run asks the origins and, if none answers, the
mirrors. By now [every such update does](a-withdrawal-after-the-download-was-missed.md).

**Test.** `an_update_that_needs_no_download_hears_of_it_from_the_origin` and `an_update_that_needs_no_download_hears_of_it_from_a_mirror` in
`crates/cli/tests/commands/withdrawals.rs`.

**Cost.** Such an update waits 3 s if no origin answers, and up to 3 s more for mirrors. A check or repair of the installed release, and a commit that
has begun, wait for nobody.

**Independent check.** On real processes, such an update finished in under 4 s with the origin down or with no network at all, and in 6.4 s with a frozen origin
and a mute mirror. A rewrite that had begun finished at once with no network. Two faults were found and mended:
[a stop during the wait](a-stop-while-asking-began-a-rewrite.md), and [an answer that was not stored](a-lingering-update-forgot-a-withdrawal.md).

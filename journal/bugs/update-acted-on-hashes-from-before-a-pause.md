# After a pause, `update` acted on what it had found before it

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** An update was paused just before its commit. A new file that rotted meanwhile was moved into the game, which was called ready. A stage that
was cleaned away, or a save that came into the way, left the game half updated. A pak that was modded left it marked as begun, after which a withdrawal was ignored.

**Cause.** Only withdrawals and open files were looked at again after a pause. A rewrite that was given up did not put the record back.

**Fix.** A commit needs a survey since which there has been no pause, and otherwise the update surveys again. The last look before a commit or a rewrite also
looks for obstacles. A rewrite that is given up puts the record back.

**Test.** All of `crates/update/src/install/tests/pauses.rs`.

**Cost.** A pause during the last check, or after it, makes the update read the whole game once more.

**Independent check.** Before a commit it held against rot, a deleted stage or download, a mod and a link. A rewrite in place still began after the stage or the
download had rotted or gone in the pause: the game was then unplayable without the network, and with the stage gone every later run ended with 1.

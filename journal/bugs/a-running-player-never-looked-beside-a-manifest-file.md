# A running player never looked beside a manifest that was a file

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The origin was down, and the withdrawal was put beside the manifest of a running `get`. It saved the patch from a mirror, and
exited with 0.

**Cause.** A running player asked beside its manifest only if that was a URL. Only servers watched a file.

**Fix.** Players watch it too, once a key interval. They stop only for a statement that is signed.

**Test.** `a_running_player_that_reaches_nobody_finds_it_beside_a_manifest_that_is_a_file`.

**Cost.** One look at a file in each key interval. If that is on a FUSE share that hangs, the patch is saved, but the system lets the process end only
once the share answers. A player that shares the publisher's very file may find the withdrawal and exit before `withdraw` calls it, so the tests in which a statement must travel now give the publisher a copy.

**Independent check.** An independent tester saw `get` and `update` end with 11 for a withdrawal that was put there, and a player go on beside
rubbish, stumps, a forgery, a pipe and another patch's withdrawal. But if the manifest lies on a FUSE share that hangs, both now save and then cannot
exit until it answers (3 of 3), which they did before.

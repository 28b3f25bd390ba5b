# A dead mount beside the keys stopped the studio

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to the studio's commands.

**How it showed.** An unrelated share beside the `--out` folders answered `EHOSTDOWN` or `EIO`. `release --keys` exited with 1, and `withdraw` with the newest key did not find the retired one.

**Cause.** A dead mount was known by only two errors. Any other made the whole search of the neighbouring folders fail.

**Fix.** On Linux, a neighbour that cannot even be looked at is passed over if the kernel says that it is a mount point. The same error from a plain folder still stops the command.

**Test.** `a_dead_mount_beside_the_keys_is_passed_over_whatever_it_answers`.

**Cost.** An `--out` that is a volume of its own counts as not mounted while it fails so.

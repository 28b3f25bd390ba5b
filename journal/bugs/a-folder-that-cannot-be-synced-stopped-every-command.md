# A folder that cannot be synced stopped every command

Found as new. Severity S2. Mended.

**Found by.** Troubles from other tools' public reports, tried on the real programs.

**How it showed.** On some SMB and FUSE mounts, `update`, `get`, `seed` and `release` exited with 1, and blamed permissions.

**Cause.** Such a mount has no way to sync a folder, and answers `EINVAL`.

**Fix.** The whole mount is synced instead, which is all that it offers. Refusing with a better message would have left those players with no game. Any other error still stops the command.

**Test.** `update_installs_where_folders_cannot_be_synced_but_not_where_a_sync_fails`, which imitates that answer.

**Cost.** On such a mount a new name is only as durable as its server makes it.

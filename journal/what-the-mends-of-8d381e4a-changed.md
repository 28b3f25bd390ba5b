# What the mends of 8d381e4a changed in its bugs' scripts

The independent tests of 8d381e4a left a script for each bug, with a control. Before any fix, 160 of them ran on d2126631: 150 showed their bug, five said mended, and five could not run, four of those for want of a Windows build.

Some sound fixes broke a script's set-up. Those scripts were run as copies, with only this changed:

| scripts | why the set-up broke | the change |
| --- | --- | --- |
| those of installs and of the upgrade, and some of earlier bugs | Their origin follows a URL of a game with no direct address, so it [confirms nothing until it is vouched for](stops-that-hold.md). | One `vouch`, or `--trust-disk`. |
| those of a studio's record | Their mock bucket lets anybody read the service's records, which `init` now refuses. | It answers 403 to unsigned requests for those. |
| a Windows and a Linux command on one folder | It waited until the folder's lock was taken. | It waits for [the turn](a-swap-with-no-lock.md). |
| a ban that waits for the records | It held that lock. | It hangs the sync. |
| a launcher with rotten spare objects | It waited for `sharing`, which never comes once they are deleted. | It does not wait for that, and still judges the traffic. |

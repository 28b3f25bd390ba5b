# A volume that is unmounted is taken for a wrong copy

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** An origin's volume left its mount point for 3 s. The origin exited with 5, after which systemd does not restart it.

**Cause.** Files are opened by path, and a missing one reads as zeros.

**Fix.** A peer that misses a file first asks whether its volume is still in place, and waits 10 s for it. If it stays away, the exit code is 1. A server
goes by its own folder. `get`, which at first still gave up at once, goes by the folder around its output, so a download that somebody moves is not waited for.

**Test.** `a_servers_folder_that_is_away_for_a_moment_is_waited_for` and `a_download_of_a_folder_outlasts_a_short_unmount`. The second used to keep the volume away
until `get` stalled or ended, and now does so for 3 s: `get` goes on through the files that it holds open, and so does not stall.

**Cost.** A server whose folder was deleted ends 10 s later, and so does a `get` if the folder around its output was.

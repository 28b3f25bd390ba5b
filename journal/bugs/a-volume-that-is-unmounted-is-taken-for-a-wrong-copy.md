# A volume that is unmounted is taken for a wrong copy

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** An origin's volume left its mount point for 3 s. The origin exited with 5, after which systemd does not restart it.

**Cause.** Files are opened by path, and a missing one reads as zeros.

**Fix.** A server that misses a file first asks whether its folder is still in place, and waits 10 s for it. If it stays away, the exit code is 1. A `get` into a folder still ends at once with 1, and resumes when it is run again.

**Test.** `a_servers_folder_that_is_away_for_a_moment_is_waited_for`.

**Cost.** A server whose folder was deleted ends 10 s later.

# A volume that is unmounted is taken for a wrong copy

Found as new. Severity S2. Partly mended.

**Found by.** An independent test of the core.

**How it showed.** An origin's volume left its mount point for 3 s. The origin exited with 5, after which systemd does not restart it.

**Cause.** Files are opened by path, and a missing one reads as zeros.

**Fix.** A server that misses a file first asks whether its folder is still in place, and waits 10 s for it. If it stays away, the exit code is 1.

**Test.** `a_servers_folder_that_is_away_for_a_moment_is_waited_for`.

**Cost.** A server whose folder was deleted ends 10 s later.

**Still open.** A `get` of a folder exits with 1 if the disk that it writes to is unmounted, even for a moment. Run it again once the disk is back, and it resumes.
The expected failure is `a_download_of_a_folder_outlasts_a_short_unmount`.

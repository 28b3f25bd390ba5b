# A follower on a state folder in use does not exit

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A second following server with the same `--state` stayed up, and sometimes took a new release from the first.

**Cause.** Only each release's own folder was locked.

**Fix.** A follower holds the file `following` in its state folder for as long as it runs.

**Test.** `a_second_follower_on_one_state_folder_exits`.

**Cost.** None.

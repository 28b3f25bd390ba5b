# A channel cannot be a base

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `release --base` with a channel's file ended with 3.

**Cause.** Any file that `--base` names is read as a manifest.

**Fix.** A channel's file stands for its live release, whose objects are found on the site. That release's notes and secret are looked for beside `--keys`.

**Test.** `a_channel_may_be_the_base`.

**Cost.** None.

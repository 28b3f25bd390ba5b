# A channel cannot be a base

Found as new. Severity S3. Open.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `release --base` with a channel's file ended with 3.

**Cause.** Any file that `--base` names is read as a manifest.

**Still open.** `release --base` takes no channel. Give it the live release's public folder.
The expected failure is `a_channel_may_be_the_base`.

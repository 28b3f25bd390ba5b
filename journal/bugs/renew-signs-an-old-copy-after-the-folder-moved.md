# `renew` signs an old copy after the folder has moved

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A backup from before the folder was renamed was put on the web. `renew` signed it, though the origin followed a later copy and installs refused this one.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. The two copies named one release, so they passed for two channels that agree.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies.

**Test.** `renew_refuses_a_copy_from_before_the_folder_moved`.

**Cost.** A second channel that is begun by copying [passes for the first](an-origin-mixes-up-two-channels-of-one-name.md) again.

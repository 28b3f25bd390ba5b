# A later channel gets another renewal key

Found as new. Severity S3. Mended.

**Found by.** A second independent test of the operator's tools.

**How it showed.** A beta was begun with a later release's folder. The daily `renew` exited with 4 for it.

**Cause.** A new channel looked for `renewal.key` only beside the publisher's key, and otherwise made one.

**Fix.** If that file is missing, it takes the renewal key of a channel in its folder that the same key signs.

**Test.** `a_new_channel_takes_the_handovers_and_the_renewal_key_of_those_beside_it`.

**Cost.** None.
